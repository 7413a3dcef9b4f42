package dev.baton.spring;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.TaskDefinition;
import java.util.List;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.core.ResolvableType;

/** Finds the beans that are annotated with {@link BatonTask}. */
final class TaskBeans {
  private final ConfigurableListableBeanFactory beans;

  TaskBeans(ConfigurableListableBeanFactory beans) {
    this.beans = beans;
  }

  List<String> listBeanNames() {
    return List.of(beans.getBeanNamesForAnnotation(BatonTask.class));
  }

  @SuppressWarnings("unchecked") // The input type is the bean's own type argument.
  void registerBean(String beanName, BatonWorker.Builder worker) {
    BatonTask task = requireNonNull(beans.findAnnotationOnBean(beanName, BatonTask.class));
    Object bean = beans.getBean(beanName);
    checkArgument(
        bean instanceof TaskDefinition,
        "Bean %s has @BatonTask, but does not implement TaskDefinition",
        beanName);
    worker.registerTaskType(
        task.type(),
        task.version(),
        (Class<Object>) resolveInputType(beanName, bean),
        (TaskDefinition<Object, ?>) bean);
  }

  /** A lambda's class has no type arguments, but the return type of its bean method does. */
  private Class<?> resolveInputType(String beanName, Object bean) {
    ResolvableType inputType =
        ResolvableType.forClass(TaskDefinition.class, AopProxyUtils.ultimateTargetClass(bean))
            .getGeneric(0);
    if (inputType.resolve() == null) {
      inputType =
          beans
              .getMergedBeanDefinition(beanName)
              .getResolvableType()
              .as(TaskDefinition.class)
              .getGeneric(0);
    }
    Class<?> inputClass = inputType.resolve();
    checkArgument(
        inputClass != null && !inputType.hasGenerics(),
        "The input type of task bean %s must be a class without type arguments, but is %s",
        beanName,
        inputType);
    return requireNonNull(inputClass);
  }
}
