package dev.baton.raft;

import static com.google.common.base.Preconditions.checkState;

/** Applies the term rules (section 3.3), and passes each message to the role that handles it. */
record MessageDispatcher(ReplicaState state, CopySource copySource) {
  void dispatchMessage(String senderName, Message message) {
    Message.Body body = message.body();
    state.startCheck.recordMessage(senderName, message);
    state.missedBranch.recordMessage(senderName, message);
    if (state.role instanceof Leader && state.missedBranch.isMissing()) {
      state.becomeFollower();
    }
    if (body instanceof Message.LineageQuery(long nonce) && state.hasJoined()) {
      state.sendMessage(senderName, new Message.LineageAnswer(nonce));
    }
    if (state.divergenceDetector.recordMessage(senderName, message)) {
      return;
    }
    state.confirmationCheck.recordMessage(senderName, message);
    if (body instanceof Message.RejoinBody) {
      dispatchRejoinMessage(senderName, message);
      return;
    }
    if (state.startCheck.isPending() || !state.missedBranch.admitsMessage(message)) {
      refuseVote(senderName, message);
      return;
    }
    if (state.role instanceof Rejoiner rejoiner) {
      if (body instanceof Message.VoteRequest
          || (body instanceof Message.Suspicion suspicion && suspicion.isVoter())) {
        rejoiner.recordVoter(senderName);
      }
      refuseVote(senderName, message);
      return;
    }
    if (message.committed().conflictsWith(state.log.getEnd())) {
      // With a later term, the entries of a lost log would make this replica refuse every
      // candidate.
      discardExcludedEntries(message);
    }
    if (message.term() > state.getTerm()) {
      state.saveHardState(state.getHardState().withVote(message.term(), null));
      state.becomeFollower();
    }
    if (body instanceof Message.ReadResponse response) {
      // A quorum has confirmed this index after the read began, so later terms do not affect it.
      state.reads.confirmReads(response.readId(), response.readIndex());
      if (message.term() == state.getTerm() && state.role instanceof Follower follower) {
        follower.recordCommitIndex(senderName, response.readIndex());
      }
    } else if (body instanceof Message.Suspicion suspicion) {
      dispatchSuspicion(senderName, message.term(), suspicion);
    } else if (message.term() < state.getTerm()) {
      rejectStaleMessage(senderName, message);
    } else {
      dispatchCurrentMessage(senderName, message);
    }
  }

  private void dispatchCurrentMessage(String senderName, Message message) {
    Message.Body body = message.body();
    if (body instanceof Message.Append || body instanceof Message.InstallSnapshot) {
      if (message.committed().lineage().excludes(state.log.getCommittedPosition())) {
        if (state.log.getLineage().isLaterThan(message.committed().lineage())) {
          // Its claim on this term ends the pre-votes, so no other message would show the branch.
          rejectStaleMessage(senderName, message);
        }
        return;
      }
      discardExcludedEntries(message);
      // If this leader fails before its branch arrives, its successor must start one instead.
      state.saveHardState(state.getHardState().withLoss(message.committed().lineage().lossTerms()));
      checkState(
          !(state.role instanceof Leader),
          "shard=%s has two leaders in term=%s",
          state.shard,
          state.getTerm());
      if (state.role instanceof Candidate
          || (state.role instanceof Follower follower
              && follower.hasOtherLeader(senderName, message.committed().lineage()))) {
        state.becomeFollower();
      }
      LossTerms lossTerms = state.getHardState().lossTerms();
      if (!message.committed().lineage().lossTerms().covers(lossTerms)) {
        // The leader may be from before the loss, and a lost disk may hold a later term than its.
        state.sendMessage(senderName, new Message.LossNotice(lossTerms));
        return;
      }
    }
    if (state.role instanceof Follower follower) {
      follower.handleMessage(senderName, message);
    } else if (state.role instanceof Candidate candidate
        && body instanceof Message.VoteResponse response) {
      candidate.recordVote(senderName, response);
    } else if (body instanceof Message.VoteRequest) {
      refuseVote(senderName, message);
    } else if (state.role instanceof Leader leader) {
      leader.handleMessage(senderName, body);
    }
  }

  /** Afterward, equal positions in the two logs are equal entries. */
  private void discardExcludedEntries(Message message) {
    if (state.log.discardExcludedEntries(message.committed().lineage())) {
      state.becomeFollower();
    }
  }

  private void dispatchSuspicion(String senderName, long term, Message.Suspicion suspicion) {
    if (state.role instanceof Follower follower) {
      follower.preVote.recordSuspicion(senderName, term, suspicion);
    } else if (state.role instanceof Candidate candidate && term == state.getTerm()) {
      candidate.recordSuspicion(senderName, suspicion);
    } else if (state.role instanceof Leader leader) {
      leader.requestProbe(senderName, suspicion.hasState());
    }
  }

  private void dispatchRejoinMessage(String senderName, Message message) {
    Message.Body body = message.body();
    if (body instanceof Message.PositionQuery query) {
      copySource.answerQuery(senderName, query);
      if (state.role instanceof Leader leader) {
        leader.awaitRejoin(senderName);
      }
    } else if (body instanceof Message.CopyRequest request) {
      copySource.serveCopy(senderName, request);
    } else if (state.role instanceof Rejoiner rejoiner) {
      rejoiner.handleResponse(senderName, message);
    }
  }

  /** The term of the reply makes an outdated leader or candidate step down. */
  private void rejectStaleMessage(String senderName, Message message) {
    if (message.body() instanceof Message.Append) {
      // No generation is negative, so the sender cannot apply this to a later term of its own.
      state.sendMessage(senderName, new Message.AppendRejection(-1, LogPosition.EMPTY));
    }
    refuseVote(senderName, message);
  }

  private void refuseVote(String senderName, Message message) {
    if (message.body() instanceof Message.VoteRequest request) {
      var refusal = Message.VoteResponse.createRefusal(request);
      // A rejoining replica may have a lower term, and the candidate would ignore that.
      long term = Math.max(state.getTerm(), message.term());
      state
          .server
          .getPeer(senderName)
          .enqueueMessage(
              new Message(state.shard, term, state.log.getCommittedPosition(), refusal));
    }
  }
}
