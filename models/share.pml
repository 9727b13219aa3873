/*
 * The lease on a gateway's share of the cap, and its inheritance by a sibling (src/admission/cap/lease.hpp).
 *
 * Checked: in any second, the application reads no more than the share, of the holder's requests and of those
 * that the heir sends on inherited permits. The heir's are read at once here, since it counts its unread
 * requests against its own share.
 *
 * A second is two ticks. Every other step may be put off for ever, which covers loss, partitions, and frozen
 * supervisors, shards and applications. Holder, heir and witnesses may restart with no memory, but for the
 * holder's unread requests, which its next run counts. Witness 0 is the heir's own. Witness 1 is the one that
 * a third of the nodes, which renew, have in common with the two thirds that grant.
 *
 * A suspended holder is a frozen one here: the wall clock shows it the time that has passed.
 *
 * The holder follows one renewal at a time, chosen freely, while it goes on sending others. A witness may hear
 * that one or any later one. The heir follows one of its questions likewise.
 *
 * Each -DFLAW_... breaks one rule of the protocol, and must make spin find a violation.
 */
#define SHARE 2
#define LEAST 1  /* that any run keeps */
#define LEASE 1  /* terms, in ticks */
#define GRANT 1
#define MIN(a, b) (a < b -> a : b)
#define LESS(a) a = (a > 0 -> a - 1 : 0)

/* The application. */
byte read_now, read_before;

/* The holder. */
byte unsent;      /* they have permits, and may be read at any time */
byte unconfirmed; /* they have been read */
byte cooling_now, cooling_before;
byte kept = LEAST, lease_left;
bit saw_lease;    /* a shard read the clock while the lease held */
byte renewal_left, least_since = LEAST, latest = LEAST;  /* what it and later renewals keep */
bit accepted[2];

/* The witnesses. */
byte bequest[2], no_grant_for[2], no_renewal_for[2];

/* The heir. */
byte grant_left, granted[2];
byte used_now, used_before;

#define UNREAD (unsent + unconfirmed)
#define HELD (UNREAD + cooling_now + cooling_before)

#ifdef FLAW_UNREAD_NOT_BOUNDED
#define MOST_UNREAD SHARE
#else
#define MOST_UNREAD kept
#endif

#define IS_RENEWED (accepted[0] || accepted[1])

#define GRANTS(w) (granted[w] > used_now + used_before)
#ifdef FLAW_HEIR_DECIDES_ALONE
#define IS_GRANTED GRANTS(0)
#endif
#ifdef FLAW_HEIR_SKIPS_ITS_OWN_WITNESS
#define IS_GRANTED GRANTS(1)
#endif
#ifndef IS_GRANTED
#define IS_GRANTED (GRANTS(0) && GRANTS(1))
#endif

#ifdef FLAW_LEASE_DOES_NOT_COOL
#define LEASE_COOLS LEASE
#else
#define LEASE_COOLS (LEASE + 1)
#endif

#ifdef FLAW_GRANT_DOES_NOT_COOL
#define GRANT_COOLS GRANT
#else
#define GRANT_COOLS (GRANT + 1)
#endif

#define CLEAR(array) array[0] = 0; array[1] = 0
#define COUNT_DOWN(array) LESS(array[0]); LESS(array[1])

inline read_one() {
  read_now++;
  assert(read_now + read_before <= SHARE)
}

inline offer(permits) {
  latest = permits;
  least_since = MIN(least_since, permits);
#ifdef FLAW_KEEPS_MORE_AT_ONCE
  kept = permits;
#endif
#ifdef FLAW_KEEPS_LESS_ONLY_ONCE_ACCEPTED
  skip
#else
  kept = MIN(kept, permits)
#endif
}

active proctype clock() {
end:
  do
  :: d_step {
       read_before = read_now; read_now = 0;
       cooling_before = cooling_now; cooling_now = 0;
       used_before = used_now; used_now = 0;
       LESS(lease_left);
#ifdef FLAW_LEASE_COUNTS_FROM_ACCEPTANCE
#else
       LESS(renewal_left);
#endif
#ifdef FLAW_GRANT_DOES_NOT_LAPSE
#else
       LESS(grant_left);
#endif
       if
       :: grant_left == 0 -> CLEAR(granted)
       :: else
       fi;
       COUNT_DOWN(no_grant_for); COUNT_DOWN(no_renewal_for)
     }
  od
}

active proctype shards() {
end:
  do
  :: d_step { saw_lease = lease_left > 0 }
  :: d_step { UNREAD < MOST_UNREAD && HELD < (saw_lease -> SHARE : kept) -> unsent++ }
  :: d_step { unsent > 0 -> unsent--; unconfirmed++; read_one() }
  :: d_step { unconfirmed > 0 -> unconfirmed--; cooling_now++;
#ifdef FLAW_SHARD_TRUSTS_ITS_LAST_CLOCK_READING
#else
              saw_lease = saw_lease && lease_left > 0
#endif
     }
  od
}

active proctype supervisor() {
end:
  do
  :: d_step { offer(LEAST) }
  :: d_step { offer(SHARE) }
  :: d_step { renewal_left = LEASE; least_since = latest; CLEAR(accepted) }
  :: d_step { IS_RENEWED ->
              lease_left = (renewal_left > lease_left -> renewal_left : lease_left);
#ifdef FLAW_OVERLOOKS_OTHER_RENEWALS
              kept = latest
#else
              kept = least_since
#endif
     }
  /* A restart. The wait before its first request stands here as the permits that go on cooling. */
  :: d_step { lease_left = 0; renewal_left = 0; saw_lease = 0; CLEAR(accepted);
#ifdef FLAW_NEW_RUN_KEEPS_ALL
              kept = SHARE
#else
              offer(LEAST)
#endif
     }
  od
}

/* A renewal bequeaths nothing that is unread, and no more becomes unread once it has been sent. */
inline hear(permits) {
#ifdef FLAW_BEQUEATHS_THE_UNREAD
  bequest[me] = SHARE - permits;
#else
  bequest[me] = SHARE - (UNREAD > permits -> UNREAD : permits);
#endif
  no_grant_for[me] = LEASE_COOLS;
  accepted[me] = accepted[me] || no_renewal_for[me] == 0
}

active [2] proctype witness() {
  byte me = _pid - 3;
end:
  do
  :: d_step { hear(least_since) }
  :: d_step { hear(latest) }
  :: d_step { grant_left > 0 && no_grant_for[me] == 0 && bequest[me] > 0 ->
              granted[me] = bequest[me]; no_renewal_for[me] = GRANT_COOLS }
#ifdef FLAW_NEW_WITNESS_RENEWS_AT_ONCE
  :: d_step { bequest[me] = 0; no_grant_for[me] = 0; no_renewal_for[me] = 0 }
#else
  :: d_step { bequest[me] = 0; no_grant_for[me] = 0; no_renewal_for[me] = GRANT_COOLS }
#endif
  od
}

active proctype heir() {
end:
  do
  :: d_step { grant_left = GRANT; CLEAR(granted) }
  :: d_step { grant_left > 0 && IS_GRANTED -> used_now++; read_one() }
  od
}
