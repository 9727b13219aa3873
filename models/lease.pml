/*
 * The lease and acknowledgement protocol of src/rollout.
 *
 * Checked: (1) a lease that counts from instant t is granted only to a site that enforces every version
 * acknowledged by t. A lease is shorter than 2 s, so this is the promise. (2) A site never forwards under an
 * older version than it once did.
 *
 * There is no clock. Every step may be put off for ever, and whatever is sent may arrive at any later time or
 * never, which covers loss, pauses, partitions and deposed leaders. Sites and gateways keep nothing on disk, so
 * a restart stands for a kept, an old and an empty disk alike. The store is linearizable. Sites do not affect
 * each other's safety, so there is one.
 *
 * Gateways 0, 1 and 2 are the first roster. One version may replace it with gateway 2 alone, which shares no
 * member with the old majority {0, 1}.
 *
 * Each -DFLAW_... breaks one rule of the protocol, and must make spin find a violation.
 */
#define LAST 2      /* the highest version */
#define NONE 9      /* no answer yet; above every version */
#define GATEWAYS 3

/* The store. */
byte head, released;
byte changed_at = NONE;  /* the version that changes the roster */

/* The leaders. What any of them ever heard stays usable, as it does for a deposed or paused one. */
byte told;  /* the highest release sent to a gateway */
byte gateway_reported[GATEWAYS], site_reported;  /* the highest ever */
byte acknowledged;

/* The gateways. */
byte knows[GATEWAYS];  /* NONE from a restart until it has caught up */

/* The site. Answers belong to its newest question. */
byte enforced;
byte floor = NONE;  /* it has caught up once it enforces this */
bit asked;
bit answered[GATEWAYS];
byte from_gateways;  /* the highest of their answers; one that the site sets aside is as good as lost */
byte from_quorum = NONE;
#ifdef FLAW_ANSWER_OUTLIVES_RESTART
byte head_at_answer;
#endif

/* Known to the checker alone. */
byte owed;  /* what was acknowledged when the site asked */

#define OLD_MAJORITY(a, v) ((a[0] >= v) + (a[1] >= v) + (a[2] >= v) >= 2)
#define NEW_MAJORITY(a, v) (a[2] >= v)

#ifdef FLAW_NEW_ROSTER_ALONE
#define OLD_ROSTER_KNOWS true
#else
#define OLD_ROSTER_KNOWS (OLD_MAJORITY(gateway_reported, changed_at) || site_reported >= changed_at)
#endif

#ifdef FLAW_ONE_GATEWAY_ACKNOWLEDGES
#define GATEWAYS_KNOW(v) (gateway_reported[2] >= v)
#else
#define GATEWAYS_KNOW(v) ((v < changed_at && OLD_MAJORITY(gateway_reported, v)) || \
                          (v >= changed_at && NEW_MAJORITY(gateway_reported, v) && OLD_ROSTER_KNOWS))
#endif

#define GATEWAYS_VOUCH (from_gateways <= enforced && \
                        (enforced < changed_at -> OLD_MAJORITY(answered, 1) : NEW_MAJORITY(answered, 1)))

#define CAUGHT_UP (enforced >= floor)
#define FORGET_FLOOR floor = (CAUGHT_UP -> 0 : floor)  /* only to merge states that no longer differ */
#define MAX(a, b) (a > b -> a : b)

inline forget_answers() {
  answered[0] = 0; answered[1] = 0; answered[2] = 0; from_gateways = 0;
  from_quorum = NONE
}

inline answer_from_quorum(version) {
  from_quorum = version;
#ifdef FLAW_ANSWER_OUTLIVES_RESTART
  head_at_answer = head;
#endif
#ifdef FLAW_CATCH_UP_TO_RELEASE
  floor = (floor == NONE -> version : floor);
#else
  floor = (floor == NONE -> head : floor);
#endif
  FORGET_FLOOR
}

active proctype controllers() {
end:
  do
  :: d_step { head < LAST -> head++ }
  :: d_step { head < LAST && changed_at == NONE -> head++; changed_at = head }
  /* Waiting for sites before a release keeps them announcing. Safety must not depend on it. */
#ifdef FLAW_RELEASE_NOT_STORED
  :: d_step { told < head -> told++ }
#else
  :: d_step { released < head -> released++; told = MAX(told, released) }
#endif
  :: d_step { acknowledged < told && (GATEWAYS_KNOW(acknowledged + 1) || site_reported > acknowledged) ->
              acknowledged++ }
  /* The quorum read begins after the question has arrived. */
  :: d_step { asked && from_quorum == NONE -> answer_from_quorum(released) }
#ifdef FLAW_LEADER_ANSWERS_ALONE
  :: d_step { asked && from_quorum == NONE && released > 0 -> answer_from_quorum(released - 1) }
#endif
  od
}

inline learn(version) {
  knows[me] = version; gateway_reported[me] = MAX(gateway_reported[me], knows[me])
}

active [GATEWAYS] proctype gateway() {
  byte me = _pid - 1;
end:
  do
  /* A report that arrives later tells the leader no more than this one does. */
  :: d_step { knows[me] < told -> learn(knows[me] + 1) }
  :: d_step { asked && knows[me] != NONE && !answered[me] ->
              answered[me] = 1; from_gateways = MAX(from_gateways, knows[me]) }
  :: d_step { knows[me] = NONE }
#ifdef FLAW_GATEWAY_SKIPS_CATCH_UP
  :: d_step { knows[me] == NONE -> knows[me] = 0 }
#else
  :: d_step { knows[me] == NONE -> learn(released) }
#endif
  od
}

active proctype site() {
end:
  do
  /* It enforces a version as soon as it has it, released or not. */
  :: d_step { enforced < head -> enforced++; site_reported = MAX(site_reported, enforced); FORGET_FLOOR }
  :: d_step { asked = 1; owed = acknowledged; forget_answers() }
#ifdef FLAW_CATCH_UP_FROM_GATEWAYS
  :: d_step { floor == NONE && OLD_MAJORITY(answered, 1) -> floor = from_gateways }
#endif
  :: d_step { CAUGHT_UP && (from_quorum <= enforced || GATEWAYS_VOUCH) ->
#ifdef FLAW_LEASE_COUNTS_FROM_ANSWER
              assert(enforced >= acknowledged);
#endif
              assert(enforced >= owed) }
  /* A site that has caught up forwards, with a lease or withdrawn. */
  :: d_step { CAUGHT_UP -> assert(enforced >= site_reported) }
#ifdef FLAW_ANSWER_OUTLIVES_RESTART
  :: d_step { from_quorum != NONE -> enforced = 0; floor = head_at_answer }
#else
  :: d_step { enforced = 0; floor = NONE; asked = 0; owed = 0; forget_answers() }
#endif
  od
}
