/* A retry that goes ahead of an attempt without an outcome (docs/internals/ledger.md, "Late outcomes"), within one
 * term of claim.pml.
 *
 * The first attempt has won, and its owner is silent. The retry follows `resolve not-run`, or is a repeat. Either
 * attempt may end in a success or a failure, or never end. Three voters hear of all that in any order, and a reader
 * may ask any two of them at any time, in either order.
 *
 * Once the retry has been sent, no reader is given the first attempt's failure. A reader that is shown a success gets
 * a success. The order of its two voters makes no difference.
 *
 * Each of these switches removes one safeguard, and must give a counterexample:
 *   FLAW_NO_RECORD     nothing says that the first attempt is superseded
 *   FLAW_LATE_RECORD   that record may be stored after the retry's claim
 *   FLAW_LATEST_LEADS  the retry leads even a late success
 *   FLAW_FIRST_ANSWER  a reader keeps the first outcome that it is shown
 */

/* What a voter knows is a set of these, so copies merge in any order. */
#define RECORD 1
#define RELEASED 2
#define FIRST_SUCCESS 4
#define FIRST_FAILURE 8
#define RETRY 16
#define RETRY_SUCCESS 32
#define RETRY_FAILURE 64
#define FIRST_OUTCOME (FIRST_SUCCESS | FIRST_FAILURE)
#define RETRY_OUTCOME (RETRY_SUCCESS | RETRY_FAILURE)
#define SUCCESS (FIRST_SUCCESS | RETRY_SUCCESS)

byte knows[3];
byte told;  /* what has been sent to the voters */
byte yeses;
bool is_repeat, is_sent;
hidden byte forth, back;

#define on_quorum(fact) ((knows[0] & knows[1] | knows[0] & knows[2] | knows[1] & knows[2]) & (fact))

#ifdef FLAW_LATEST_LEADS
#define late_success(s) ((s) & RETRY -> 0 : (s) & FIRST_SUCCESS)
#else
#define late_success(s) ((s) & FIRST_SUCCESS)
#endif

/* The outcome that leads, or 0 if the key is open or free. */
#define superseded(s) ((s) & RETRY_SUCCESS -> RETRY_SUCCESS : (late_success(s) -> FIRST_SUCCESS : \
                       ((s) & RETRY -> (s) & RETRY_FAILURE : (s) & FIRST_FAILURE)))
#ifdef FLAW_NO_RECORD
#define has_record(s) false
#else
#define has_record(s) ((s) & RECORD)
#endif
#define leading(s) (has_record(s) -> superseded(s) : ((s) & FIRST_OUTCOME -> (s) & FIRST_OUTCOME : (s) & RETRY_OUTCOME))

#ifdef FLAW_FIRST_ANSWER
#define learn(one, other) (leading(one) -> leading(one) : leading(one | other))
#else
#define learn(one, other) leading(one | other)
#endif

/* A repeat's owner sends the record on the same session as its ask. The operator's is read back before the release. */
#ifdef FLAW_LATE_RECORD
#define may_join(v) is_repeat
#else
#define may_join(v) (is_repeat && (knows[v] & RECORD))
#endif

inline read(v, w) {
  forth = learn(knows[v], knows[w]);
  back = learn(knows[w], knows[v]);
  assert(forth == back);
  assert(!is_sent || forth != FIRST_FAILURE);
  assert(!((knows[v] | knows[w]) & SUCCESS) || (forth & SUCCESS))
}

#define hear(fact) d_step { told & (fact) -> knows[me] = knows[me] | (told & (fact)) }

proctype voter(byte me) {
end:
  do
  :: hear(RECORD)
  :: hear(RELEASED)
  :: hear(FIRST_OUTCOME)
  :: hear(RETRY)
  :: d_step { told & RETRY_OUTCOME -> knows[me] = knows[me] | RETRY | (told & RETRY_OUTCOME) }
  :: d_step {
       !(knows[me] & FIRST_OUTCOME) && (may_join(me) || (knows[me] & RELEASED)) ->
       knows[me] = knows[me] | RETRY;
       told = told | RETRY;
       yeses = yeses | 1 << me
     }
  :: d_step { read(me, (me + 1) % 3) }
  od
}

#define tell(fact, condition) d_step { condition -> told = told | (fact) }

init {
  if :: is_repeat = true :: skip fi;
  atomic { run voter(0); run voter(1); run voter(2) }
end:
  do
  :: tell(RECORD, true)
  :: tell(RELEASED, !is_repeat && on_quorum(RECORD))
  :: tell(FIRST_SUCCESS, !(told & FIRST_OUTCOME))
  :: tell(FIRST_FAILURE, !(told & FIRST_OUTCOME))
  :: d_step { yeses == 3 || yeses >= 5 -> is_sent = true }
  :: tell(RETRY_SUCCESS, is_sent && !(told & RETRY_OUTCOME))
  :: tell(RETRY_FAILURE, is_sent && !(told & RETRY_OUTCOME))
  od
}
