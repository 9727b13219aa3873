# Double charges without a fix

Each case has two histories that end with the same bytes on every disk that is up, and on the wire. In one the request is a retry, and in the other a first payment.
A node must treat both alike, so the only way to stop the second charge is to refuse both. Where that costs little, [we do](what-the-ledger-cannot-know.md).
Here it would stop clean payments in ordinary use, and the brief demands that clean traffic keeps reaching the origin.
A short refusal is of no use: a retry may come at any time within the retention, which is an hour by default.

## Every disk is a snapshot (`every_disk_is_a_snapshot[blocks]`)

1. The mesh stops at noon, and its file systems are copied block by block. It starts, charges key K, and stops. The copies are put back, and it starts at 12:05. K is retried.
2. The mesh stops at noon, and starts at 12:05. K is sent for the first time.

Disks, inodes, profiles and clocks are equal. Only the application knows more, and no standard lets a proxy ask it. Refusing both adds an hour without payments to every power cut of the mesh.

The same holds if only the controllers, most voters and the sites that carried K go back, and the other nodes were off since noon. Those sites may also just stay down. To wait for them, when every gateway is up, would let one failed site stop all payments.

A restore of files is different, since [their birth times show it](../../bugs/ledger/blank-keepers-vouch-for-a-snapshot.md). Not so for 0.4.0's files: a restored backup and a folder that was moved for the upgrade are equal, and the second must open.

## Every disk and the profiles are lost (`lost_its_profiles_too[as_new-all]`)

1. A mesh charges K, and loses all its disks and the operator's folder. The operator runs `init` and `found`, without `--force`. K is retried.
2. There never was a mesh. The operator runs the same commands on the same `mesh.toml`. K is sent for the first time.

Nothing that the first mesh wrote is left. Refusing both keeps payments from every new mesh for an hour. The one input that can differ is the operator's word, and `found --force` does refuse K.

## A wholly renamed certificate (`wholly_renamed`)

1. A merchant pays `order-1` under certificate A. It gets certificate B, with a new key pair and none of A's names, and retries.
2. A merchant pays `order-1` under A. A second merchant at the same address gets B, and sends its own `order-1` with an equal body.

Only the authority knows whether A and B are one client's. The second history has no fault in it, and 0.4.0 serves it (`any_kind_of_name_stands_for`).
Refusing both lets any merchant keep another's payments from the origin for an hour, by chance or by sending its next keys first. Nor has the refusal any safe advice: "use a new key" charges the first client twice, and "it ran" acknowledges a payment that the origin never got.

The refusal is still the smaller harm, so [it is now the default](renamed-certificates.md).
