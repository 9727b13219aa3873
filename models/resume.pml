/*
 * How the controllers' store changes its members and resumes: src/store/entrance.hpp and witnesses.hpp.
 *
 * Checked:
 *   - A write is confirmed only on top of every write that was confirmed before it.
 *   - Whatever went before, once faults end, any two of the three controllers with good disks take writes again.
 *
 * Raft is taken as given within an epoch: a write commits on two voters, and the longer log leads. A log is a set of
 * writes, and its position is its epoch and its highest write. Any controller may stop at any time, and any may look
 * absent to the others while it runs, which covers pauses and partitions. One disk may go back to an earlier state,
 * once, and forget its promise: a controller's or a gateway's. Beside that, one gateway's may be emptied.
 *
 * The store has been founded, and is not founded or forced again: only an operator does either, and accepts the loss.
 *
 * Time is used thus:
 *   - A write witnessed promptly is witnessed before a controller that restarted since it began asks for testimony.
 *   - A member that is still alone in its epoch gives up once the others are absent or have promised a later one.
 *   - A controller that restarts is seen to be absent, which ends any proposal, and a new one has a later epoch.
 *
 * Each -DFLAW_... breaks one rule of the protocol, and must make spin find a violation. The two that resume with
 * etcd's old members are the protocol of 0.2.0, each with one of its ways to lose a member.
 */
#define FLAW_SEARCH_BITS 27
#ifdef SOUND
#define LAST 4  /* writes are the bits 1, 2 and 4 */
#else
#define LAST 2  /* enough to show each flaw */
#endif
#define FAULTY_EPOCHS 2
#define EPOCHS 6
#define NONE 3
#define THIRD(a, b) (3 - (a) - (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(a) (1 << (a))
#define TOP(log) (log >= 4 -> 4 : (log >= 2 -> 2 : log))
#define POSITION(a) (logs[a] | epochs[a] -> 8 * epochs[a] + TOP(logs[a]) : 0)

#ifdef FLAW_OLD_MEMBERS_AFTER_A_LATE_REMOVAL
#define OLD_MEMBERS
#endif
#ifdef FLAW_OLD_MEMBERS_WITHOUT_THE_ABSENT
#define OLD_MEMBERS
#endif

mtype = { waiting, proposing, running };
mtype phases[3] = running;
byte logs[3], epochs[3], promises[3];
byte voters[EPOCHS + 1] = 7;
byte leaving;  /* asked a leader without a quorum to remove them */
byte clock;
byte next = 1;

byte pending;       /* the position of a write that has committed, and waits for witnesses */
byte pending_log;
byte pending_of = NONE;
bit is_late;        /* so long that testimony may have been taken */
byte marks[3];
byte blank = NONE;  /* the gateway whose disk is empty */
bit was_emptied, went_back;
bit disks_fail;  /* Runs with bad disks and runs that end in calm are searched apart, which keeps both small. */

/* Known to the checker alone. */
byte confirmed;
byte written_in[LAST + 1];  /* each write's epoch, until a disk has gone back */
bit calm;
byte away = NONE;

#define RUNS(a) (phases[a] == running && (voters[epochs[a]] & BIT(a)))
#define TALK(a, b) (RUNS(a) && RUNS(b) && epochs[a] == epochs[b])
#define ALONE(a) (RUNS(a) && voters[epochs[a]] == BIT(a))
#define LEADS_WITH(a, b) (TALK(a, b) && logs[a] >= logs[b])
#define LEADS(a) (LEADS_WITH(a, (a + 1) % 3) || LEADS_WITH(a, (a + 2) % 3))
#define SERVES(a) (LEADS(a) || ALONE(a))
/* The last write can break the promise only if it is made on a log that lacks a confirmed one. */
#define MAY_WRITE (next < LAST || (next == LAST && (logs[me] & confirmed) != confirmed))
#define MAY_PROPOSE (clock < (calm -> EPOCHS : FAULTY_EPOCHS) && !(calm && (SERVES(0) || SERVES(1) || SERVES(2))))

#define HAS(g) (marks[g] == pending)
#ifdef FLAW_ONE_GATEWAY_WITNESSES
#define WITNESSED HAS(0)
#else
#define WITNESSED (HAS(0) + HAS(1) + HAS(2) >= 2)
#endif

#ifdef FLAW_ONE_GATEWAY_TESTIFIES
#define TESTIMONY_CLEARS(a) CLEARS(2, a)
#else
#define TESTIMONY_CLEARS(a) (CLEARS(0, a) + CLEARS(1, a) + CLEARS(2, a) >= 2)
#endif
#ifdef FLAW_EMPTY_DISK_TESTIFIES
#define CLEARS(g, a) (marks[g] <= POSITION(a))
#else
#define CLEARS(g, a) (marks[g] <= POSITION(a) && blank != g)
#endif

#ifdef FLAW_RESUMES_WITHOUT_PROMISES
#define BACKS(b, a) (b != away && POSITION(b) <= POSITION(a))
#else
#define BACKS(b, a) (b != away && POSITION(b) <= POSITION(a) && promises[b] == promises[a])
#endif

inline drop_pending() {
  pending = 0; pending_log = 0; pending_of = NONE; is_late = 0
}

inline confirm() {
  assert((pending_log & confirmed) == confirmed);
  confirmed = pending_log;
  drop_pending()
}

inline commit() {
  written_in[next] = (disks_fail && !went_back -> epochs[me] : 0); logs[me] = logs[me] | next; next = next * 2;
  pending = POSITION(me); pending_log = logs[me]; pending_of = me; is_late = 0
}

inline stop(a) {
  phases[a] = waiting;
  if
  :: pending_of == a -> drop_pending()
  :: else
  fi
}

inline give_up_if_alone(a) {
#ifdef FLAW_WAITS_ALONE_FOR_EVER
  skip
#else
  if
  :: ALONE(a) && epochs[a] < promises[me] -> stop(a)
  :: else
  fi
#endif
}

inline use_up_old_disk() {
  went_back = 1; written_in[1] = 0; written_in[2] = 0; written_in[LAST] = 0
}

inline go_back() {
  use_up_old_disk();
#ifdef FLAW_PROPOSAL_OUTLIVES_AN_ABSENCE
  skip
#else
  phases[0] = (phases[0] == proposing -> waiting : phases[0]);
  phases[2] = (phases[2] == proposing -> waiting : phases[2])
#endif
}

inline pair(other) {
  if
  :: d_step { !calm && LEADS_WITH(me, other) && MAY_WRITE -> commit(); logs[other] = logs[me] }
  /* It hears of a later epoch. */
  :: d_step { me != away && other != away && promises[other] > promises[me] -> stop(me); promises[me] = promises[other] }
  :: d_step { me != away && MAY_PROPOSE && phases[me] != proposing && other != away && POSITION(me) >= POSITION(other) &&
              (!calm || POSITION(me) > POSITION(other) || me > other) ->
              stop(me); clock++; promises[me] = clock; phases[me] = proposing }
  :: d_step { phases[me] == proposing && BACKS(other, me) && (BACKS(THIRD(me, other), me) || TESTIMONY_CLEARS(me)) ->
#ifdef OLD_MEMBERS
              voters[promises[me]] = voters[epochs[me]] & ~leaving; leaving = 0;
              phases[other] = running; epochs[other] = promises[me]; logs[other] = logs[me];
#else
              voters[promises[me]] = BIT(me); leaving = 0;
#endif
#ifdef FLAW_OLD_MEMBERS_WITHOUT_THE_ABSENT
              if
              :: voters[promises[me]] == 7 -> voters[promises[me]] = BIT(me) | BIT(other)
              :: else
              fi;
#endif
              give_up_if_alone(other); give_up_if_alone(THIRD(me, other));
              phases[me] = running; epochs[me] = promises[me]; is_late = (pending != 0) }
  /* It joins afresh: its old member goes, and it keeps its old data until the new one has a vote. */
#ifndef OLD_MEMBERS
  :: d_step { me != away && phases[me] == waiting && LEADS(other) && promises[me] == epochs[other] && (voters[epochs[other]] & BIT(me)) ->
              voters[epochs[other]] = voters[epochs[other]] & ~BIT(me) }
#define HAS_ROOM (!(voters[epochs[other]] & BIT(me)))
#else
#define HAS_ROOM true
#endif
  :: d_step { me != away && phases[me] == waiting && SERVES(other) && promises[me] == epochs[other] && HAS_ROOM ->
              voters[epochs[other]] = voters[epochs[other]] | BIT(me);
              phases[me] = running; epochs[me] = epochs[other]; logs[me] = logs[other] }
#ifdef FLAW_OLD_MEMBERS_AFTER_A_LATE_REMOVAL
  /* A leader that has lost its quorum still says that it serves, and takes the removal into its log. That matters
   * only if members outlast an epoch. */
  :: d_step { !calm && phases[me] == waiting && RUNS(other) && !SERVES(other) && !leaving -> leaving = BIT(me) }
#endif
  fi
}

/* Nodes of a role are alike, so some faults need strike only one of them. */
proctype controller(byte me) {
end:
  do
  :: pair((me + 1) % 3)
  :: pair((me + 2) % 3)
  :: d_step { !calm && phases[me] != waiting -> stop(me) }
  :: d_step { me == 1 && disks_fail && phases[me] == waiting && !went_back && logs[me] ->
              epochs[me] = written_in[TOP(logs[me])]; go_back(); promises[me] = epochs[me];
              logs[me] = logs[me] - TOP(logs[me]) }
  :: d_step { me == 1 && disks_fail && phases[me] == waiting && !went_back ->
              go_back(); logs[me] = 0; epochs[me] = 0; promises[me] = 0 }
#ifdef FLAW_WRITES_ALONE
  :: d_step { !calm && ALONE(me) && MAY_WRITE -> commit() }
#endif
#ifdef FLAW_LATE_WITNESSES_COUNT
  :: d_step { pending_of == me && WITNESSED -> confirm() }
#else
  :: d_step { pending_of == me && WITNESSED && (!is_late || LEADS(me)) -> confirm() }
#endif
  /* Without witnesses. */
  :: d_step { pending_of == me && LEADS_WITH(me, (me + 1) % 3) && LEADS_WITH(me, (me + 2) % 3) ->
              logs[(me + 1) % 3] = logs[me]; logs[(me + 2) % 3] = logs[me]; confirm() }
#ifdef FLAW_CONFIRMED_BEFORE_WITNESSED
  :: d_step { pending_of == me && !is_late -> confirm() }
#endif
  /* Faults end, with one controller gone for good. */
  :: d_step { me == 0 && !calm && !disks_fail ->
              calm = 1; away = me; stop(me); drop_pending(); logs[me] = 0; epochs[me] = 0; promises[me] = 0; confirmed = 0; next = 0;
              marks[0] = MAX(MAX(marks[0], marks[1]), marks[2]); marks[1] = marks[0]; marks[2] = marks[0] }
  od
}

/* The third lags, which is the worst that it can do, until it could stand in for the emptied one. */
proctype gateway(byte me) {
end:
  do
  :: d_step { pending > marks[me] && (me < 2 || was_emptied) -> marks[me] = pending; blank = (blank == me -> NONE : blank) }
  :: d_step { me < 2 && disks_fail && !went_back && marks[me] -> use_up_old_disk(); marks[me] = 0 }
  :: d_step { me == 0 && disks_fail && !was_emptied -> was_emptied = 1; marks[me] = 0; blank = me }
  od
}

init {
  bit resumed;
  atomic {
    if
#ifndef OLD_MEMBERS
    :: disks_fail = 1
#endif
    :: skip
    fi;
    run controller(0); run controller(1); run controller(2);
    run gateway(0); run gateway(1); run gateway(2)
  }
  timeout -> resumed = !calm || LEADS(0) || LEADS(1) || LEADS(2);
  assert(resumed)
}
