# The controllers' store: bugs

An empty, old or foreign disk was taken for the current one, or a hung etcd was taken for a healthy one.

- [A gateway with an empty disk cleared an empty store](blank-gateway-clears-empty-store.md)
- [Two empty controllers made a stale third the store](blank-majority-revives-a-stale-store.md)
- [Can a learner in etcd's snapshot stop a resume?](can-a-learner-stop-a-resume.md)
- [A command to a new, empty store was confirmed and then lost](command-lost-with-an-empty-store.md)
- [Five distant controllers resume a large store slowly (open)](five-distant-controllers-resume-slowly.md)
- [Old disks overwrote a forced store](forced-store-overwritten.md)
- [Nodes ignored a forced store whose abandoned twin had resumed later](forced-store-unheeded.md)
- [A disk from another mesh replaced the store](foreign-disk-replaces-the-store.md)
- [A foreign disk could outrank a store that 0.2.0 had started](foreign-disk-ties-with-an-upgraded-store.md)
- [A store that was founded by force was trusted until somebody objected](founded-store-is-trusted.md)
- [A controller whose disk hung passed for serving](hung-disk-passes-for-serving.md)
- [A hung etcd held up a resumption](hung-etcd-blocks-resumption.md)
- [A controller that was left out once made no majority](left-out-controller-is-no-majority.md)
- [Nothing cleared etcd's quota alarm](quota-alarm-never-clears.md)
- [Renaming a lone controller destroyed its store](renamed-controller-destroys-store.md)
- [Retiring one of two controllers ended the store](retiring-one-of-two-controllers.md)
- [Payments were refused for 20 s after full disks were freed](silence-outlasts-a-full-disk.md)
- [A site that hears only a replaced store takes its plan](site-obeys-a-replaced-store.md)
- [A controller that had run alone emptied the store](stray-founding-empties-the-store.md)
- [An acknowledged write that no gateway witnessed could be lost](unwitnessed-write-is-lost.md)
- [Three running controllers had no store in the middle of an upgrade](upgrade-stalls-the-store.md)
- [An old controller disk went unnoticed if gateways had not noted the version](version-noted-too-late.md)
- [A gateway that had lost its disk made an empty store win](wiped-gateway-adopts-an-empty-store.md)
- [A command hung for a minute when its controller vanished](write-hangs-on-dead-controller.md)
