# Proving `ledger.key` after an upgrade

**The problem.** 0.3.0 [tried its secret on a stored answer](../../bugs/ledger/key-replaced-in-the-upgrade.md), and went ahead if there was none. With a replaced secret and expired answers,
every retry ran again (`noticed_without_answers`). Reading showed a second way: a gateway whose own ranges had no answer put its secret in the record, for all.

**Decision.** A secret enters the empty record only if a gateway has proof, if every range has a voter that has copied all and holds no key, or by `force-keys`.

| Proof | Why |
| --- | --- |
| An answer opens | As before, but older parts of the log are now sampled too |
| A claim's note opens | Notes of lost outcomes outlive the answers |
| A client's retry, or `ledger show`, finds a key | The earlier entry said that a key cannot be tried, since its text is not stored. But clients and operators have the text |

**Not taken.** Marking every range as [lost](../../bugs/ledger/automatic-waiver.md) would share the wait and the command with an old disk. But that cannot be taken back, and here a proof,
or putting the right secret back, should end the refusal at once and waive nothing. So the existing refusal for a wrong secret covers this case too, and its own timer is gone.

**Wrong guesses.** We took an empty log as the sign that all keys had expired. With a retention of 300 s the mesh still refused after 350 s; lost outcomes are written again
until they expire, which keeps a log from emptying. A voter now also goes by when it last took a key. And the old test's disk was not without evidence: its first journal had one note.

**Cost.** A new mesh takes keys one roster later, and a mesh that gains its first keyed service needs a leading controller for it. A restart during the wait may lengthen it.

**Another mesh's keys** were at first believed, so that a machine from a trial would not stop a new mesh. That [charged twice](founding.md#a-mesh-that-has-lost-its-profiles), and the exception is gone.
