package dev.baton.sdk.mapping;

import dev.baton.sdk.legacy.LegacyMapping;

/** The mappings of tasks in flight, without a recorded order of sets. */
final class LegacyReaders {
  static final ValueReader LENIENT = LegacyMapping.LENIENT.createReader(set -> set);
  static final ValueReader GETTER_CHECKED = LegacyMapping.GETTER_CHECKED.createReader(set -> set);
  static final ValueReader PATH_CHECKED = LegacyMapping.PATH_CHECKED.createReader(set -> set);
  static final ValueReader PROBED = LegacyMapping.PROBED.createReader(set -> set);

  private LegacyReaders() {}
}
