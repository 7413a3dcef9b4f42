package dev.baton.server.security;

import dev.baton.server.config.Role;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param provider the only provider whose effects it may resolve, or null for no restriction
 */
public record Principal(String name, Set<Role> roles, @Nullable String provider) {
  /** Every sender in insecure mode. */
  static final Principal ANONYMOUS = new Principal("anonymous", Set.of(Role.values()), null);

  public boolean mayReadPayloads() {
    return !roles.equals(Set.of(Role.OBSERVER));
  }
}
