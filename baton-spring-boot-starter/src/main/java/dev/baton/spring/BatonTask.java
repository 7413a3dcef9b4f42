package dev.baton.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.springframework.stereotype.Component;

/**
 * Registers a {@link dev.baton.sdk.TaskDefinition} with the application's worker. On a class it
 * also declares a component. On a {@code @Bean} method, the return type must name the input type.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@Documented
@Component
public @interface BatonTask {
  String type();

  int version() default 1;
}
