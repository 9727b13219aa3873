/*
 * How the controllers' store resumes without all of its controllers: src/store/entrance.hpp and witnesses.hpp.
 *
 * Checked: a leader that takes a term has every write that was ever confirmed.
 *
 * Raft is taken as given: a write commits on the leader and one other member, and a member wins an election
 * with the vote of one whose log is no longer than its own. A log is a set of writes, and its position is its
 * highest. Any controller may stop at any time, and any may look absent to the others while it runs, which covers
 * pauses and partitions. One disk may go back to an earlier state, once: a controller's or a gateway's. Beside
 * that, one gateway's may be emptied.
 *
 * Half of the gateways are taken to be within a leader's reach. The one use of time is that a write witnessed
 * promptly is witnessed before a controller that restarted since it began asks for testimony.
 *
 * Each -DFLAW_... breaks one rule of the protocol, and must make spin find a violation.
 */
#define LAST 4  /* writes are the bits 1, 2, 4 */
#define NONE 3
#define THIRD(a, b) (3 - (a) - (b))
#define TOP(log) (log >= 4 -> 4 : (log >= 2 -> 2 : log))
#define MAX(a, b) (a > b -> a : b)

byte logs[3];
bit runs[3] = 1;
byte left_out[3] = NONE;  /* whom it resumed without */
byte removed = NONE;      /* who is no member */
byte leader = 0;
byte next = 1;

byte pending;      /* committed, and waiting for witnesses */
bit is_late;       /* so long that testimony may have been taken */
byte pending_of;   /* its leader */
byte marks[3];
byte blank = NONE;  /* the gateway whose disk is empty */
bit was_emptied, went_back;

/* Known to the checker alone. */
byte confirmed;

#define MEMBER(a) (runs[a] && removed != a)
#ifdef FLAW_HEARS_THE_LEFT_OUT
#define TALK(a, b) (a != b && MEMBER(a) && MEMBER(b))
#else
#define TALK(a, b) (a != b && MEMBER(a) && MEMBER(b) && left_out[a] != b && left_out[b] != a)
#endif
#define LEADS(a) (leader == a && (TALK(a, (a + 1) % 3) || TALK(a, (a + 2) % 3)))
#define SERVING (leader != NONE && LEADS(leader))

#ifdef FLAW_ONE_GATEWAY_WITNESSES
#define WITNESSED (marks[0] >= pending)
#else
#define WITNESSED ((marks[0] >= pending) + (marks[1] >= pending) + (marks[2] >= pending) >= 2)
#endif

#ifdef FLAW_EMPTY_DISK_TESTIFIES
#define CLEARS(g, log) (marks[g] <= log)
#else
#define CLEARS(g, log) (marks[g] <= log && blank != g)
#endif
#ifdef FLAW_ONE_GATEWAY_TESTIFIES
#define TESTIMONY_CLEARS(log) CLEARS(0, log)
#else
#define TESTIMONY_CLEARS(log) (CLEARS(0, log) + CLEARS(1, log) + CLEARS(2, log) >= 2)
#endif

inline confirm() {
  confirmed = confirmed | pending; pending = 0; is_late = 0; pending_of = 0
}

inline pair(me, other) {
  if
  /* The leader commits a write, or brings another member up to date. */
  :: d_step { leader == me && TALK(me, other) && !pending && next <= LAST ->
              logs[me] = logs[me] | next; logs[other] = logs[me]; pending = next; pending_of = me; next = next * 2 }
  :: d_step { leader == me && TALK(me, other) -> logs[other] = logs[me] }
  /* An election. The winner takes a term once those that were left out are no members. */
  :: d_step { leader != me && TALK(me, other) && logs[me] >= logs[other] ->
              if
              :: left_out[me] != NONE || left_out[other] != NONE -> removed = THIRD(me, other)
              :: else
              fi;
              left_out[me] = NONE; left_out[other] = NONE;
              leader = me; logs[other] = logs[me];
              assert((logs[me] & confirmed) == confirmed);
              /* Its term is a write, which covers all before it. One that was not witnessed is lost or kept. */
              if
              :: pending && (logs[me] & pending) -> pending_of = me; is_late = 0
              :: else
              fi }
  /* It resumes with `other` and without the third. The longer log starts first. */
  :: d_step { !runs[me] && !SERVING && (runs[other] || logs[me] >= logs[other]) &&
              TESTIMONY_CLEARS(TOP(MAX(logs[me], logs[other]))) ->
              runs[me] = 1; left_out[me] = THIRD(me, other); is_late = (pending != 0) }
  /* It resumes with all present: the two longest logs, the longer first. */
  :: d_step { !runs[me] && !SERVING && !runs[THIRD(me, other)] && (runs[other] || logs[me] >= logs[other]) &&
              logs[me] >= logs[THIRD(me, other)] && logs[other] >= logs[THIRD(me, other)] ->
              runs[me] = 1 }
  fi
}

active [3] proctype controller() {
  byte me = _pid;
end:
  do
  :: pair(me, (me + 1) % 3)
  :: pair(me, (me + 2) % 3)
  :: d_step { runs[me] -> runs[me] = 0; left_out[me] = NONE;
              leader = (leader == me -> NONE : leader);
              if
              :: pending && pending_of == me -> pending_of = NONE
              :: else
              fi }
  /* It joins afresh. */
  :: d_step { !runs[me] && SERVING -> runs[me] = 1; logs[me] = logs[leader]; removed = NONE }
  :: d_step { !runs[me] && !went_back && logs[me] -> went_back = 1; logs[me] = logs[me] - TOP(logs[me]) }
  :: d_step { !runs[me] && !went_back && logs[me] -> went_back = 1; logs[me] = 0 }
#ifdef FLAW_LATE_WITNESSES_COUNT
  :: d_step { pending && pending_of == me && WITNESSED -> confirm() }
#else
  :: d_step { pending && pending_of == me && WITNESSED && (!is_late || LEADS(me)) -> confirm() }
#endif
#ifdef FLAW_CONFIRMED_BEFORE_WITNESSED
  :: d_step { pending && pending_of == me && !is_late -> confirm() }
#endif
  od
}

active [3] proctype gateway() {
  byte me = _pid - 3;
end:
  do
  :: d_step { pending > marks[me] && pending_of != NONE -> marks[me] = pending; blank = (blank == me -> NONE : blank) }
  :: d_step { !went_back && marks[me] -> went_back = 1; marks[me] = 0 }
  :: d_step { !was_emptied -> was_emptied = 1; marks[me] = 0; blank = me }
  od
}
