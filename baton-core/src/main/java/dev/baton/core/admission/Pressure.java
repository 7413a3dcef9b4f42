package dev.baton.core.admission;

/**
 * How far one resource is overloaded.
 *
 * @param value in the unit of {@code resource}
 */
public record Pressure(Resource resource, long value) {
  static final Pressure NONE = new Pressure(Resource.COMMITS, 0);

  /** Returns 0 for an idle resource, and 1 where the rate of starts reaches zero. */
  public double getRatio() {
    return resource.computeRatio(value);
  }

  public String describeCause() {
    return resource.describeValue(value);
  }
}
