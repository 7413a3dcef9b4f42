package dev.baton.sdk;

/** Whether a saved task has the labels of a start request. */
public enum LabelStatus {
  /** The task has every label of the request. */
  SAVED,
  /** An earlier start created the task, which lacks a label or has another value for it. */
  NOT_SAVED,
  /** An earlier start created the task, and the server did not compare their labels. */
  UNKNOWN
}
