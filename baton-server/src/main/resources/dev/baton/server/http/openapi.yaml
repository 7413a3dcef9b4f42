openapi: 3.0.3
info:
  title: Baton
  version: "1"
  description: >-
    Any server accepts any request. After a timeout or a 503, repeat the same request on any
    server. x-roles lists the roles whose tokens may call an operation.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
security:
  - token: []
paths:
  /v1/tasks:
    get:
      operationId: listTasks
      tags: [tasks]
      summary: Lists the tasks that match every filter.
      x-roles: [client, observer, viewer, operator]
      parameters:
        - {name: state, in: query, schema: {$ref: "#/components/schemas/TaskState"}}
        - {name: type, in: query, schema: {type: string}}
        - {name: type_version, in: query, description: Requires type., schema: {type: integer}}
        - $ref: "#/components/parameters/Label"
        - {name: held, in: query, description: Only true is allowed., schema: {type: boolean}}
        - {name: started_from, in: query, schema: {type: string, format: date-time}}
        - {name: started_before, in: query, schema: {type: string, format: date-time}}
        - {name: without_worker, in: query, description: Only the tasks that are ready to run while no worker offers their version., schema: {type: boolean, enum: [true]}}
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}:
    put:
      operationId: startTask
      tags: [tasks]
      summary: Starts a task. Repeating the request is safe within id_retention.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - {name: traceparent, in: header, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StartRequest"}}}
      responses:
        "201":
          description: The task is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        "200":
          description: The task was already saved with the same type and input.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getTask
      tags: [tasks]
      summary: Returns the status of a task.
      x-roles: [client, observer, viewer, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/IncludePayloads"
        - name: wait
          in: query
          description: Delays the reply by at most this duration, up to 60s, while the task is running or compensating.
          schema: {type: string, example: 30s}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/events:
    get:
      operationId: streamEvents
      tags: [tasks]
      summary: Streams a task's history as server-sent events whose data is an Event.
      x-roles: [client, observer, viewer, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/IncludePayloads"
        - {name: follow, in: query, schema: {type: boolean, default: true}}
        - {name: Last-Event-ID, in: header, schema: {type: integer, minimum: 0}}
        - {name: after_sequence, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: The events.
          content: {text/event-stream: {schema: {type: string}}}
        "204":
          description: The task has finished and has no further event.
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/history:
    get:
      operationId: exportHistory
      tags: [tasks]
      summary: Exports a task's history for replay in the test kit.
      x-roles: [client, viewer, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
      responses:
        "200":
          description: A baton.TaskSnapshot message.
          content: {application/x-protobuf: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/signals/{name}:
    put:
      operationId: signalTask
      tags: [tasks]
      summary: Sends a signal, which is kept until the task waits for it.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/Name"
      requestBody:
        required: true
        content: {application/json: {schema: {}}}
      responses:
        "201":
          description: The signal is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        "200":
          description: The same value was already saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/signals/{name}/{signal_id}:
    put:
      operationId: queueSignal
      tags: [tasks]
      summary: Sends one of several signals of a name. They are consumed in order.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/Name"
        - {name: signal_id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {}}}
      responses:
        "201":
          description: The signal is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        "200":
          description: The same value was already saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/updates/{name}/{update_id}:
    put:
      operationId: updateTask
      tags: [tasks]
      summary: Sends an update, and returns the task's answer. A repeat gets the same answer.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/Name"
        - {name: update_id, in: path, required: true, schema: {type: string}}
        - {name: wait, in: query, description: "How long to wait for the answer, up to 60s.", schema: {type: string, default: 10s}}
      requestBody:
        required: true
        content: {application/json: {schema: {}}}
      responses:
        "200":
          description: The task's answer is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/UpdateReply"}}}
        "202":
          description: The update is saved and has no answer yet. Repeat the request.
          content: {application/json: {schema: {$ref: "#/components/schemas/UpdateReply"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/cancel:
    post:
      operationId: cancelTask
      tags: [tasks]
      summary: Cancels a task, which then runs its compensations unless no step is left to stop.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/CancelRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/retry:
    post:
      operationId: retryTask
      tags: [tasks]
      summary: Resumes a task that is suspended or whose compensation failed.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RetryRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/terminate:
    post:
      operationId: terminateTask
      tags: [tasks]
      summary: Fails a task without running its compensations.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/reset:
    post:
      operationId: resetTask
      tags: [tasks]
      summary: Resumes a suspended task at an earlier step, unless that would repeat an effect.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ResetRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/release:
    post:
      operationId: releaseTask
      tags: [tasks]
      summary: Lets a task that has survived a data loss send its further effects.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReleaseRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/compensations/{step_name}/skip:
    post:
      operationId: skipCompensation
      tags: [tasks]
      summary: Counts a failed compensation as done by hand, and lets the task continue.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
        - name: step_name
          in: path
          required: true
          description: The step that the compensation reverses.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tasks/{id}/delete-payloads:
    post:
      operationId: deletePayloads
      tags: [tasks]
      summary: Deletes a finished task's history. Its ID stays remembered.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/TaskId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "200":
          description: The task has no history.
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/schedules:
    get:
      operationId: listSchedules
      tags: [schedules]
      summary: Lists the schedules.
      x-roles: [client, observer, viewer, operator]
      parameters:
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/SchedulePage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/schedules/{id}:
    put:
      operationId: putSchedule
      tags: [schedules]
      summary: Creates or replaces a schedule, which starts one task at each due time.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/ScheduleId"
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ScheduleRequest"}}}
      responses:
        "201":
          description: The schedule is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ScheduleReference"}}}
        "200":
          description: The schedule is saved, and one with this ID existed.
          content: {application/json: {schema: {$ref: "#/components/schemas/ScheduleReference"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getSchedule
      tags: [schedules]
      summary: Returns a schedule.
      x-roles: [client, observer, viewer, operator]
      parameters:
        - $ref: "#/components/parameters/ScheduleId"
        - $ref: "#/components/parameters/IncludePayloads"
      responses:
        "200":
          description: The schedule.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSchedule
      tags: [schedules]
      summary: Deletes a schedule. The tasks that it has started continue.
      x-roles: [client, operator]
      parameters:
        - $ref: "#/components/parameters/ScheduleId"
        - $ref: "#/components/parameters/RequestId"
      responses:
        "200":
          description: The deletion is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/ScheduleReference"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/retry:
    post:
      operationId: retryTasks
      tags: [tasks]
      summary: Retries one page of the tasks that match a filter.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskRequest"}}}
      responses:
        "200":
          description: tasks for a dry run, and otherwise results.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/cancel:
    post:
      operationId: cancelTasks
      tags: [tasks]
      summary: Cancels one page of the tasks that match a filter.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskRequest"}}}
      responses:
        "200":
          description: tasks for a dry run, and otherwise results.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/terminate:
    post:
      operationId: terminateTasks
      tags: [tasks]
      summary: Terminates one page of the tasks that match a filter.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskRequest"}}}
      responses:
        "200":
          description: tasks for a dry run, and otherwise results.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bulk/release:
    post:
      operationId: releaseTasks
      tags: [tasks]
      summary: Releases one page of the held tasks that match a filter.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskRequest"}}}
      responses:
        "200":
          description: tasks for a dry run, and otherwise results.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkTaskPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects:
    get:
      operationId: listEffects
      tags: [effects]
      summary: Lists unresolved or conflicted effects.
      x-roles: [observer, viewer, operator]
      parameters:
        - {name: state, in: query, schema: {type: string, enum: [unresolved, conflicted]}}
        - {name: provider, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/EffectPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects/outcomes:
    post:
      operationId: resolveEffects
      tags: [effects]
      summary: Gives many effects the same outcome.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkOutcomeRequest"}}}
      responses:
        "200":
          description: One result for each distinct key.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkOutcomeResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects/resends:
    post:
      operationId: resendEffects
      tags: [effects]
      summary: Resends many effects.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BulkResendRequest"}}}
      responses:
        "200":
          description: One result for each distinct key.
          content: {application/json: {schema: {$ref: "#/components/schemas/BulkOutcomeResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects/{effect_key}:
    get:
      operationId: getEffect
      tags: [effects]
      summary: Returns an effect's state, request and attempts.
      x-roles: [observer, viewer, operator]
      parameters:
        - $ref: "#/components/parameters/EffectKey"
      responses:
        "200":
          description: The evidence.
          content: {application/json: {schema: {$ref: "#/components/schemas/EffectStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects/{effect_key}/outcome:
    put:
      operationId: resolveEffect
      tags: [effects]
      summary: Saves an operator's decision or a provider's report.
      x-roles: [webhook, operator]
      parameters:
        - $ref: "#/components/parameters/EffectKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OutcomeRequest"}}}
      responses:
        "200":
          description: >-
            The effect has this outcome. saved is false if the provider's own reply had completed
            it, and differs from the supplied one.
          content: {application/json: {schema: {$ref: "#/components/schemas/OutcomeResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects/{effect_key}/resend:
    post:
      operationId: resendEffect
      tags: [effects]
      summary: Sends a call that never arrived once more, with the same key and bytes.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/EffectKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ResendRequest"}}}
      responses:
        "202":
          description: The request is saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/OutcomeResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/effects/{effect_key}/acknowledge:
    post:
      operationId: acknowledgeConflict
      tags: [effects]
      summary: Removes an effect from the conflicted list.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/EffectKey"
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AcknowledgementRequest"}}}
      responses:
        "200":
          description: The conflict is acknowledged.
          content: {application/json: {schema: {$ref: "#/components/schemas/OutcomeResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/providers:
    get:
      operationId: listProviders
      tags: [providers]
      summary: Lists the providers with their backlog, and counts the live tasks.
      x-roles: [observer, viewer, operator]
      responses:
        "200":
          description: The providers.
          content: {application/json: {schema: {$ref: "#/components/schemas/ProviderList"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/providers/{name}/pause:
    post:
      operationId: pauseProvider
      tags: [providers]
      summary: Holds new calls to a provider.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "200":
          description: Every shard has saved the change.
          content: {application/json: {schema: {$ref: "#/components/schemas/PauseResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/providers/{name}/resume:
    post:
      operationId: resumeProvider
      tags: [providers]
      summary: Ends a pause.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/RequestId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "200":
          description: Every shard has saved the change.
          content: {application/json: {schema: {$ref: "#/components/schemas/PauseResult"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/token:
    get:
      operationId: getToken
      tags: [cluster]
      summary: Describes the request's own token. It needs no quorum.
      x-roles: [client, worker, webhook, metrics, observer, viewer, backup, operator]
      responses:
        "200":
          description: In an insecure cluster, every request has every role.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [cluster]
      summary: Returns this server's view of the cluster. It needs no quorum.
      x-roles: [observer, viewer, operator]
      responses:
        "200":
          description: Nodes, shards and workers.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{name}:
    put:
      operationId: addNode
      tags: [cluster]
      summary: Adds a server, or ends its drain.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
        - {name: new_region, in: query, schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AddNodeRequest"}}}
      responses:
        "202":
          description: The change is saved. Replicas move in the background.
          content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{name}/drain:
    post:
      operationId: drainNode
      tags: [cluster]
      summary: Moves a server's replicas to other servers.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "202":
          description: The change is saved. Replicas move in the background.
          content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/nodes/{name}/remove:
    post:
      operationId: removeNode
      tags: [cluster]
      summary: Moves a live or dead server's replicas, and then removes it.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "202":
          description: The change is saved. Replicas move in the background.
          content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/regions/{name}/evacuate:
    post:
      operationId: evacuateLeaders
      tags: [cluster]
      summary: Moves all leaders out of a region, which keeps its replicas.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "202":
          description: The change is saved. Leaders move in the background.
          content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/regions/{name}/restore:
    post:
      operationId: restoreLeaders
      tags: [cluster]
      summary: Lets an evacuated region lead again.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Name"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "202":
          description: The change is saved. Leaders move in the background.
          content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/accept-data-loss:
    post:
      operationId: acceptDataLoss
      tags: [cluster]
      summary: Continues without the writes that lost or restored disks lack.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "200":
          description: The shards that waited for a decision.
          content: {application/json: {schema: {$ref: "#/components/schemas/DecidedShards"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/confirm-disks:
    post:
      operationId: confirmDisks
      tags: [cluster]
      summary: States that no disk was restored, which sends the held calls.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperatorRequest"}}}
      responses:
        "200":
          description: The shards that waited for a decision.
          content: {application/json: {schema: {$ref: "#/components/schemas/DecidedShards"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    get:
      operationId: getBackupSources
      tags: [backup]
      summary: Describes the cluster and the servers that can supply each shard. `baton cluster backup` calls the requests of this tag.
      x-roles: [backup, operator]
      responses:
        "200":
          description: The sources.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupSources"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/pause-messages:
    post:
      operationId: pauseMessages
      tags: [backup]
      summary: Delays the messages between tasks for up to 10 s, so that checkpoints are consistent with each other.
      x-roles: [backup, operator]
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/resume-messages:
    post:
      operationId: resumeMessages
      tags: [backup]
      summary: Ends that delay.
      x-roles: [backup, operator]
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}:
    put:
      operationId: openCheckpoint
      tags: [backup]
      summary: Creates a checkpoint of one replica, which is closed after 60 s without a request.
      x-roles: [backup, operator]
      parameters:
        - $ref: "#/components/parameters/BackupNode"
        - $ref: "#/components/parameters/BackupShard"
        - $ref: "#/components/parameters/CheckpointId"
      responses:
        "200":
          description: Its files.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckpointFiles"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}/renew:
    post:
      operationId: renewCheckpoint
      tags: [backup]
      summary: Keeps a checkpoint open.
      x-roles: [backup, operator]
      parameters:
        - $ref: "#/components/parameters/BackupNode"
        - $ref: "#/components/parameters/BackupShard"
        - $ref: "#/components/parameters/CheckpointId"
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}/close:
    post:
      operationId: closeCheckpoint
      tags: [backup]
      summary: Deletes a checkpoint.
      x-roles: [backup, operator]
      parameters:
        - $ref: "#/components/parameters/BackupNode"
        - $ref: "#/components/parameters/BackupShard"
        - $ref: "#/components/parameters/CheckpointId"
      responses:
        "200":
          description: Done.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup/nodes/{node}/shards/{shard}/checkpoints/{checkpoint_id}/files/{file_id}:
    get:
      operationId: readCheckpointFile
      tags: [backup]
      summary: Reads up to 1 MiB of a file.
      x-roles: [backup, operator]
      parameters:
        - $ref: "#/components/parameters/BackupNode"
        - $ref: "#/components/parameters/BackupShard"
        - $ref: "#/components/parameters/CheckpointId"
        - {name: file_id, in: path, required: true, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200":
          description: One Zstandard frame.
          content: {application/zstd: {}}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: getHealth
      tags: [cluster]
      summary: Succeeds while the process serves requests.
      security: []
      responses:
        "200":
          description: The server is running.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: getReadiness
      tags: [cluster]
      summary: Succeeds while the server has caught up and reaches a majority.
      security: []
      responses:
        "200":
          description: The server is ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [cluster]
      summary: Returns this server's metrics.
      x-roles: [metrics, observer, viewer, operator]
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    BackupNode: {name: node, in: path, required: true, schema: {type: string}}
    BackupShard: {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
    CheckpointId: {name: checkpoint_id, in: path, required: true, description: Chosen by the client., schema: {type: string}}
    TaskId: {name: id, in: path, required: true, schema: {type: string}}
    ScheduleId: {name: id, in: path, required: true, schema: {type: string}}
    Name: {name: name, in: path, required: true, schema: {type: string}}
    EffectKey: {name: effect_key, in: path, required: true, schema: {type: string}}
    RequestId:
      name: Baton-Request-Id
      in: header
      description: The same unique text for all attempts of one request, which is then applied once.
      schema: {type: string}
    IncludePayloads: {name: include_payloads, in: query, schema: {type: boolean, default: true}}
    Label:
      name: label
      in: query
      description: KEY=VALUE
      schema: {type: array, items: {type: string}}
    PageSize:
      name: page_size
      in: query
      schema: {type: integer, minimum: 1, maximum: 5000, default: 500}
    PageToken:
      name: page_token
      in: query
      description: The next_page_token of the previous page, which is null on the last page.
      schema: {type: string}
  responses:
    Problem:
      description: An RFC 9457 problem document.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    TaskState:
      type: string
      enum: [running, suspended, compensating, completed, failed, cancelled, compensation_failed]
    StepKind:
      type: string
      enum: [effect, query, local, sleep, signal, child, send_signal, update]
    StepState:
      type: string
      enum: [pending, accepted, unresolved, completed]
    Outcome:
      type: string
      enum: [succeeded, declined, not_applied]
    BodyEncoding:
      type: string
      enum: [text, base64]
    StartRequest:
      type: object
      required: [type]
      properties:
        type: {type: string}
        type_version: {type: integer}
        input: {description: Any JSON value., nullable: true}
        labels: {type: object, additionalProperties: {type: string}}
        timeout: {type: string, example: 40m}
    ScheduleRequest:
      allOf:
        - $ref: "#/components/schemas/StartRequest"
        - type: object
          description: Needs either cron or interval.
          properties:
            cron: {type: string, example: 30 2 * * MON-FRI}
            time_zone: {type: string, description: Of cron. The default is UTC., example: Europe/Lisbon}
            interval: {type: string, example: 5m}
            overlap: {type: string, enum: [skip, allow], default: skip}
    ScheduleReference:
      type: object
      required: [id]
      properties:
        id: {type: string}
    ScheduleSummary:
      type: object
      required: [id, type, overlap, next_due_at, started_count, skipped_count]
      properties:
        id: {type: string}
        type: {type: string}
        cron: {type: string}
        time_zone: {type: string}
        interval: {type: string}
        overlap: {type: string, enum: [skip, allow]}
        next_due_at: {type: string, format: date-time}
        started_count: {type: integer, format: int64}
        skipped_count: {type: integer, format: int64}
        last_task_id: {type: string}
    Schedule:
      allOf:
        - $ref: "#/components/schemas/ScheduleSummary"
        - type: object
          required: [labels]
          properties:
            type_version: {type: integer}
            labels: {type: object, additionalProperties: {type: string}}
            timeout_ms: {type: integer, format: int64}
            input: {description: Any JSON value., nullable: true}
    SchedulePage:
      type: object
      required: [schedules, incomplete, unreachable_shards]
      properties:
        schedules: {type: array, items: {$ref: "#/components/schemas/ScheduleSummary"}}
        next_page_token: {type: string, nullable: true}
        incomplete: {type: boolean}
        unreachable_shards: {type: array, items: {type: integer}}
    CancelRequest:
      type: object
      properties:
        reason: {type: string}
    OperatorRequest:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
    ReleaseRequest:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
        hold_children:
          type: boolean
          description: The children that the task starts from now on are held, until it is released without this field.
    AcknowledgementRequest:
      type: object
      required: [reason]
      properties:
        conflict:
          type: string
          enum: [late_success, late_acceptance, late_decline, duplicate_success]
          description: >-
            The conflict that the operator has read. Another one is not removed. It is required for
            a late_success that follows an earlier late reply.
        reason: {type: string}
    RetryRequest:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
        type_version: {type: integer}
    ResetRequest:
      type: object
      required: [step, reason]
      properties:
        step: {type: string, description: The name of the first step to discard.}
        reason: {type: string}
        discard_signals: {type: boolean, default: false}
        type_version: {type: integer}
    TaskFilter:
      type: object
      description: Needs at least one of state, type, labels and held. No value may be null or empty.
      properties:
        state: {$ref: "#/components/schemas/TaskState"}
        type: {type: string}
        type_version: {type: integer, description: Requires type.}
        labels: {type: object, additionalProperties: {type: string}}
        started_from: {type: string, format: date-time}
        started_before: {type: string, format: date-time}
        without_worker: {type: boolean, enum: [true]}
        held: {type: boolean, description: Only true is allowed.}
    BulkTaskRequest:
      type: object
      required: [filter, dry_run]
      properties:
        filter: {$ref: "#/components/schemas/TaskFilter"}
        dry_run: {type: boolean}
        reason: {type: string, description: Required unless dry_run is true.}
        to_type_version: {type: integer, description: Only for a retry.}
        task_ids: {type: array, items: {type: string}, minItems: 1, maxItems: 500}
        page_size: {type: integer, minimum: 1, description: "At most 500, or 5000 in a dry run."}
        page_token: {type: string, nullable: true}
    BulkTaskResult:
      type: object
      required: [id, result]
      properties:
        id: {type: string}
        result: {type: string, enum: [changed, skipped, unconfirmed]}
        code: {type: string}
        detail: {type: string}
    BulkTaskPage:
      type: object
      required: [incomplete, unreachable_shards]
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/TaskSummary"}}
        results: {type: array, items: {$ref: "#/components/schemas/BulkTaskResult"}}
        next_page_token: {type: string, nullable: true}
        incomplete: {type: boolean}
        unreachable_shards: {type: array, items: {type: integer}}
    OutcomeRequest:
      type: object
      required: [outcome]
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        status_code: {type: integer, minimum: 100, maximum: 599}
        body: {description: Any JSON value., nullable: true}
        reason: {type: string}
        sender_off: {type: boolean, default: false, description: An operator states that the unreachable server which sent the call is off.}
    ResendRequest:
      type: object
      required: [attempt, reason]
      properties:
        attempt: {type: integer, minimum: 0, description: The effect's attempt_count. No attempt up to it was applied.}
        reason: {type: string}
        sender_off: {type: boolean, default: false, description: An operator states that the unreachable server which sent the call is off.}
    BulkResendRequest:
      type: object
      required: [effect_keys, dry_run]
      properties:
        effect_keys: {type: array, items: {type: string}, minItems: 1, maxItems: 500}
        dry_run: {type: boolean}
        attempt: {type: integer, minimum: 0, description: "Without it, only an effect's first resend applies."}
        reason: {type: string, description: Required unless dry_run is true.}
        sender_off: {type: boolean, default: false, description: An operator states that the unreachable server which sent the call is off.}
    BulkOutcomeRequest:
      type: object
      required: [effect_keys, outcome, reason]
      properties:
        effect_keys: {type: array, items: {type: string}, minItems: 1, maxItems: 500}
        outcome: {$ref: "#/components/schemas/Outcome"}
        status_code: {type: integer, minimum: 100, maximum: 599}
        body: {description: Any JSON value., nullable: true}
        reason: {type: string}
        sender_off: {type: boolean, default: false, description: An operator states that the unreachable server which sent the call is off.}
    TaskReference:
      type: object
      required: [id]
      properties:
        id: {type: string}
        labels_saved:
          type: boolean
          nullable: true
          description: >-
            Only for a repeated start with labels. False if the task lacks one of them, because
            the labels of the first start stand. Null if the task could not be read.
    Attribution:
      type: object
      required: [actor]
      properties:
        actor: {type: string}
        reason: {type: string}
    TaskSummary:
      type: object
      required: [id, type, state, owner_epoch, labels, started_at]
      properties:
        id: {type: string}
        type: {type: string}
        type_version: {type: integer}
        state: {$ref: "#/components/schemas/TaskState"}
        owner_epoch: {type: integer, format: int64}
        owner_region: {type: string, nullable: true}
        owner_worker: {type: string}
        parent_task_id: {type: string, description: Only for a child task.}
        labels: {type: object, additionalProperties: {type: string}}
        started_at: {type: string, format: date-time}
        finished_at: {type: string, format: date-time}
        run: {type: integer, format: int64, description: "From 2, once the task has continued as a new run."}
        previous_run_id: {type: string, description: The ID of the finished task that holds the previous run.}
        held: {type: boolean, description: A data loss holds its further effects until an operator releases it.}
    TaskStatus:
      allOf:
        - $ref: "#/components/schemas/TaskSummary"
        - type: object
          required: [steps, unresolved_effects]
          properties:
            reason: {type: string}
            cancel_requested: {type: boolean}
            timed_out: {type: boolean, description: The task's timeout caused the cancellation.}
            uncompensated_steps:
              type: array
              items: {type: string}
              description: In compensation_failed, the first 1,000 steps whose compensation has failed.
            input: {description: Any JSON value., nullable: true}
            result: {description: Any JSON value., nullable: true}
            exception: {type: string, description: "The exception that has suspended the task, with its messages. It is a payload."}
            steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
            unresolved_effects: {type: array, items: {$ref: "#/components/schemas/EffectSummary"}}
    Step:
      type: object
      required: [name, kind, state]
      properties:
        name: {type: string}
        kind: {$ref: "#/components/schemas/StepKind"}
        state: {$ref: "#/components/schemas/StepState"}
        effect_key: {type: string}
        provider: {type: string}
        method: {type: string}
        path: {type: string}
        signal: {type: string}
        duration_ms: {type: integer, format: int64}
        compensation: {type: boolean}
        scheduled_at: {type: string, format: date-time}
        completed_at: {type: string, format: date-time}
        reason: {type: string}
        attempt_count: {type: integer}
        conflicted: {type: boolean}
        compensated_step: {type: string, description: The step that this compensation reverses.}
        discarded: {type: boolean}
        child_task_id: {type: string, description: The child that this step starts or compensates.}
        child_type: {type: string}
        recipient_task_id: {type: string, description: The task to which this step sends a signal.}
        update: {type: string}
        reply: {$ref: "#/components/schemas/UpdateReply"}
        resolved_by: {$ref: "#/components/schemas/Attribution"}
        result: {$ref: "#/components/schemas/StepResult"}
    UpdateReply:
      type: object
      required: [state]
      properties:
        state: {type: string, enum: [pending, completed, rejected]}
        result: {description: Any JSON value., nullable: true}
        reason: {type: string, description: Of a rejection. The request itself gets it as 422 UPDATE_REJECTED.}
    StepResult:
      type: object
      required: [outcome]
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        interruption: {type: string, enum: [step_timeout, task_stopping, task_reset, withdrawn]}
        status_code: {type: integer}
        content_type: {type: string}
        body: {description: Any JSON value., nullable: true}
        body_encoding: {$ref: "#/components/schemas/BodyEncoding"}
        body_omitted: {type: boolean}
        headers: {type: object, additionalProperties: {type: string}, description: The reply headers that the request named.}
        child_state: {type: string, description: The TaskState in which the step's child has ended.}
        reason: {type: string, description: "The child's reason, or why a child or a signal was refused."}
        value_omitted: {type: boolean, description: The child's result exceeded the history limit.}
        update_id: {type: string}
        value: {description: Any JSON value., nullable: true}
    Event:
      type: object
      required: [sequence, event, time, owner_epoch]
      properties:
        sequence: {type: integer}
        event: {type: string}
        time: {type: string, format: date-time}
        owner_epoch: {type: integer, format: int64}
        step_index: {type: integer}
        compensated_step: {type: string}
        continued: {type: boolean, description: The task continues as a new run.}
        deferred: {type: boolean, description: The remaining compensations no longer wait for this one.}
        first_step_index: {type: integer, description: The first step that a reset discarded.}
        end_step_index: {type: integer, description: The index after the last step that a reset discarded.}
        parent_task_id: {type: string}
        child_task_id: {type: string}
        child_type: {type: string}
        recipient_task_id: {type: string}
        type: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        timeout_ms: {type: integer, format: int64}
        traceparent: {type: string}
        input: {description: Any JSON value., nullable: true}
        name: {type: string}
        kind: {$ref: "#/components/schemas/StepKind"}
        effect_key: {type: string}
        provider: {type: string}
        method: {type: string}
        path: {type: string}
        headers: {type: object, additionalProperties: {type: string}}
        signal: {type: string}
        signal_id: {type: string}
        update: {type: string}
        update_id: {type: string}
        reply: {$ref: "#/components/schemas/UpdateReply"}
        duration_ms: {type: integer, format: int64}
        compensation: {type: boolean}
        state: {type: string, description: A StepState or a TaskState.}
        attempt: {type: integer}
        attempt_count: {type: integer}
        reason: {type: string}
        status_code: {type: integer}
        content_type: {type: string}
        body: {description: Any JSON value., nullable: true}
        body_encoding: {$ref: "#/components/schemas/BodyEncoding"}
        body_omitted: {type: boolean}
        result: {$ref: "#/components/schemas/StepResult"}
        value: {description: Any JSON value., nullable: true}
        value_encoding: {$ref: "#/components/schemas/BodyEncoding"}
        timed_out: {type: boolean}
        acknowledged: {type: boolean}
        requested_by: {$ref: "#/components/schemas/Attribution"}
        resolved_by: {$ref: "#/components/schemas/Attribution"}
        reported_by: {$ref: "#/components/schemas/Attribution"}
        resent_by: {$ref: "#/components/schemas/Attribution"}
      additionalProperties: true
    TaskPage:
      type: object
      required: [tasks, incomplete, unreachable_shards]
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/TaskSummary"}}
        next_page_token: {type: string, nullable: true}
        incomplete: {type: boolean}
        unreachable_shards: {type: array, items: {type: integer}}
    EffectSummary:
      type: object
      required: [task_id, step_name, provider, effect_key, reason, unresolved_at]
      properties:
        task_id: {type: string}
        step_name: {type: string}
        provider: {type: string}
        effect_key: {type: string}
        reason: {type: string}
        unresolved_at: {type: string, format: date-time}
        attempt_count: {type: integer}
        last_status_code: {type: integer}
        in_flight_until: {type: string, format: date-time, description: Present while an attempt that has ended can still arrive.}
        saved_outcome: {$ref: "#/components/schemas/Outcome"}
    EffectPage:
      type: object
      required: [effects, incomplete, unreachable_shards]
      properties:
        effects: {type: array, items: {$ref: "#/components/schemas/EffectSummary"}}
        next_page_token: {type: string, nullable: true}
        incomplete: {type: boolean}
        unreachable_shards: {type: array, items: {type: integer}}
    EffectStatus:
      type: object
      required: [task_id, step, events]
      properties:
        task_id: {type: string}
        conflict: {type: string, description: The reason with which the effect is listed as conflicted.}
        step: {$ref: "#/components/schemas/Step"}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    OutcomeResult:
      type: object
      required: [effect_key, saved]
      properties:
        effect_key: {type: string}
        saved: {type: boolean, nullable: true, description: Null if the commit is unknown.}
        repeated: {type: boolean, description: The same resend had been saved before.}
        effect: {$ref: "#/components/schemas/EffectSummary"}
        task_id: {type: string}
        code: {type: string}
        detail: {type: string}
    BulkOutcomeResult:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/OutcomeResult"}}
    Provider:
      type: object
      required: [name, state, unresolved_count]
      properties:
        name: {type: string}
        state: {type: string, enum: [active, paused, partially_paused]}
        paused_by: {$ref: "#/components/schemas/Attribution"}
        unresolved_count: {type: integer, format: int64}
        conflicted_count: {type: integer, format: int64}
    ProviderList:
      type: object
      required: [providers, live_task_count, incomplete, unreachable_shards]
      properties:
        providers: {type: array, items: {$ref: "#/components/schemas/Provider"}}
        live_task_count: {type: integer, format: int64}
        suspended_task_count: {type: integer, format: int64}
        compensation_failed_task_count: {type: integer, format: int64}
        held_task_count: {type: integer, format: int64}
        held_effect_count: {type: integer, format: int64, description: The open effects that lost writes may have sent.}
        unconfirmed_shard_count: {type: integer, format: int64}
        tasks_without_worker:
          type: array
          description: The tasks that are ready to run while no worker offers their type and version.
          items: {$ref: "#/components/schemas/TaskTypeCount"}
        incomplete: {type: boolean}
        unreachable_shards: {type: array, items: {type: integer}}
    BackupSources:
      type: object
      required: [cluster_name, cluster_id, directory_format, shards]
      properties:
        cluster_name: {type: string}
        cluster_id: {type: string}
        directory_format: {type: integer}
        shards:
          type: array
          items:
            type: object
            required: [nodes, delivery_count]
            properties:
              nodes: {type: array, items: {type: string}}
              delivery_count: {type: integer, description: The batches of messages that the shard has received.}
    CheckpointFiles:
      type: object
      required: [files]
      properties:
        files:
          type: array
          items:
            type: object
            required: [id, name, size_bytes]
            properties:
              id: {type: string, description: Equal IDs in one shard mean equal contents.}
              name: {type: string}
              size_bytes: {type: integer}
    DecidedShards:
      type: object
      required: [shards, incomplete, unreachable_shards]
      properties:
        shards: {type: array, items: {type: integer}}
        incomplete: {type: boolean, description: Some shards did not answer. Repeat the request.}
        unreachable_shards: {type: array, items: {type: integer}}
    TaskTypeCount:
      type: object
      required: [type, task_count]
      properties:
        type: {type: string}
        type_version: {type: integer, description: Absent if no worker has offered the type since these tasks started.}
        task_count: {type: integer, format: int64}
    Token:
      type: object
      required: [name, roles]
      properties:
        name: {type: string}
        roles: {type: array, items: {type: string}}
    PauseResult:
      type: object
      required: [name, paused]
      properties:
        name: {type: string}
        paused: {type: boolean}
    Cluster:
      type: object
      required: [cluster_name, observer, nodes, shards, workers]
      properties:
        cluster_name: {type: string}
        cluster_id: {type: string, description: The value for the configuration key of the same name.}
        observer: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
        membership_version: {type: integer, format: int64}
        rebalancing: {type: boolean}
        moves: {type: array, items: {$ref: "#/components/schemas/ReplicaMove"}}
        evacuated_region: {type: string, description: Present while an operator keeps the leaders out of that region.}
        load: {$ref: "#/components/schemas/ClusterLoad"}
    ClusterLoad:
      type: object
      required: [warnings]
      properties:
        two_region_percent: {type: integer, description: The share of the remaining CPU that the load would need after the worst loss of one region. Absent with fewer than two ready regions.}
        limiting_node: {type: string, description: "An overloaded server, or else a slow one, or else the one with the least spare CPU."}
        limiting_cause: {type: string}
        warnings: {type: array, items: {type: string}}
    NodeLoad:
      type: object
      description: Of the last second.
      properties:
        cpu_percent: {type: integer, description: The used share of the CPU that the server and the workers on its cores can get.}
        available_millicores: {type: integer}
        calls_per_second: {type: integer}
        capacity_calls_per_second: {type: integer, description: The call rate at which the CPU would be exhausted. It is too low at a low load.}
        delays_ms:
          type: object
          description: The mean queueing delay of each stage.
          additionalProperties: {type: integer}
        leader_limit: {type: integer, description: Present while the server is slow.}
        slow_cause: {type: string}
        overload_cause: {type: string, description: Present while the server limits new tasks.}
    ReplicaMove:
      type: object
      required: [shard, source, target]
      properties:
        shard: {type: integer}
        source: {type: string}
        target: {type: string}
    AddNodeRequest:
      type: object
      required: [region, address, reason]
      properties:
        region: {type: string}
        address: {type: string}
        reason: {type: string}
    MembershipChange:
      type: object
      required: [name, membership_version]
      properties:
        name: {type: string}
        membership_version: {type: integer, format: int64}
    Node:
      type: object
      required: [name, region, address, reachable, ready]
      properties:
        name: {type: string}
        region: {type: string}
        address: {type: string}
        version: {type: string, nullable: true, description: The server's release. Null if it is not reachable.}
        state: {type: string, enum: [active, draining, removing]}
        reachable: {type: boolean}
        ready: {type: boolean}
        draining: {type: boolean}
        replica_count: {type: integer}
        leader_count: {type: integer}
        unreachable_providers: {type: array, items: {type: string}}
        configured_region: {type: string, description: Present if the server's own configuration names another region.}
        incomplete_replica_count: {type: integer, description: The replicas that lack the state or a finished history. Absent if the server has not reported it.}
        certificate_expiries:
          type: object
          description: When the certificates `node`, `authority` and `provider:NAME` expire.
          additionalProperties: {type: string, format: date-time}
        calls: {$ref: "#/components/schemas/CallCounters"}
        load: {$ref: "#/components/schemas/NodeLoad"}
    CallCounters:
      type: object
      properties:
        uptime_ms: {type: integer, format: int64}
        finished_count: {type: integer, format: int64}
        open_count: {type: integer}
        delay_count: {type: integer, format: int64}
        delay_sum_us: {type: integer, format: int64}
    Shard:
      type: object
      required: [index, term, replicas]
      properties:
        index: {type: integer}
        leader: {type: string, nullable: true}
        term: {type: integer, format: int64}
        replicas: {type: array, items: {type: string}}
    Worker:
      type: object
      required: [name, region, task_types, nodes]
      properties:
        name: {type: string}
        region: {type: string}
        version: {type: string, nullable: true, description: The release of its SDK. Null if that does not state it.}
        format_version: {type: integer, description: The newest version of the worker protocol that it speaks.}
        task_types: {type: array, items: {$ref: "#/components/schemas/TaskType"}}
        nodes: {type: array, items: {type: string}}
    TaskType:
      type: object
      required: [name, version]
      properties:
        name: {type: string}
        version: {type: integer}
    Health:
      type: object
      required: [status]
      properties:
        status: {type: string}
    Problem:
      type: object
      required: [status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code: {type: string}
        detail: {type: string}
