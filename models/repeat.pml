/* The repeat of a lost request (docs/internals/ledger.md, "Claims"), within one term of claim.pml.
 *
 * An application that knows its keys may get a request again, but only if no other origin's has had it. So the
 * property is that all attempts that are sent have one origin.
 *
 * Three voters, two origins and three attempts at one key, each of which may be a first claim or a repeat. An owner
 * may die or stall at any point, may release an attempt that it has not sent, and may believe anything about which
 * attempts are lost. A voter hears of claims and releases in any order, from their owners or from other voters' logs,
 * and may forget a release.
 *
 * Each of these switches removes one safeguard, and must give a counterexample:
 *   FLAW_NO_CLAIM    a repeat is sent on seeing a lost claim of its origin, without a claim of its own
 *   FLAW_ONE_RIVAL   a repeat may join attempts of which just one is of its origin
 */
#define VOTERS 3
#define ATTEMPTS 3
#define BIT(a) (1 << (a))
/* The attempts of the same origin as `a`. */
#define FELLOWS(a) ((a) % 2 == 0 -> 5 : 2)

byte holds[VOTERS]; /* the claims that a voter has, and has not seen released */
byte yeses[ATTEMPTS];
byte released, sent;

#define RIVALS(v, a) (holds[v] & ~BIT(a))
#ifdef FLAW_ONE_RIVAL
#define MAY_JOIN(v, a) (RIVALS(v, a) == 0 || (RIVALS(v, a) & FELLOWS(a)))
#else
#define MAY_JOIN(v, a) ((RIVALS(v, a) & ~FELLOWS(a)) == 0)
#endif
#define HAS_QUORUM(a) (yeses[a] == 3 || yeses[a] >= 5)

inline send(a) {
  sent = sent | BIT(a);
  assert((sent & ~FELLOWS(a)) == 0)
}

/* A first claim wins a vote only where a repeat would too, so every attempt is taken to be a repeat. */
inline hear(v, a) {
  if
  :: d_step { MAY_JOIN(v, a) -> holds[v] = holds[v] | BIT(a); yeses[a] = yeses[a] | BIT(v) }
  :: d_step { yeses[a] -> holds[v] = holds[v] | BIT(a) }
  :: d_step { released & BIT(a) -> holds[v] = holds[v] & ~BIT(a) }
#ifdef FLAW_NO_CLAIM
  :: d_step { RIVALS(v, a) && MAY_JOIN(v, a) && !(released & BIT(a)) -> send(a) }
#endif
  fi
}

active [ATTEMPTS] proctype attempt() {
end:
  do
  :: hear(0, _pid)
  :: hear(1, _pid)
  :: hear(2, _pid)
  :: d_step { HAS_QUORUM(_pid) && !(released & BIT(_pid)) -> send(_pid) }
  :: d_step { !(sent & BIT(_pid)) -> released = released | BIT(_pid) }
  od
}
