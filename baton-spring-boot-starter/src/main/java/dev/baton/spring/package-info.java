/** The Spring Boot starter. */
@NullMarked
package dev.baton.spring;

import org.jspecify.annotations.NullMarked;
