# Can a learner in etcd's snapshot stop a resume?

**The lead.** A developer once saw a store that never resumed after the controllers restarted, and blamed a learner in the snapshot. We started etcd 3.4.23 with `--force-new-cluster` from four such disks.

| The snapshot's learner | Outcome |
| --- | --- |
| Another member, promoted later in the log | It serves, and that member is removed |
| Another member, never promoted | It serves, and the learner stays. By reading, `make_room` then removes it |
| This member, promoted later in the log | It serves |
| This member, never promoted | etcd panics: "removed all voters" |

A joiner's disk counts only once its log has the promotion (`log_gives_vote`). So the last case needs a promotion that a new leader then overwrote, and a restart of all before the next one.
That controller falls silent for 15 s, so that another may try. We found no hang, and changed nothing.
