# Steering: bugs

A new leader or an old disk forgot drains, pins and penalties, or the planner trusted measurements that had stopped coming.

- [No route was left while the planner only advised](black-hole-while-the-planner-rests.md)
- [Clean load that grew during a flood kept the posture away](clean-growth-keeps-posture-away.md)
- [A damaged AS map was accepted](damaged-map-accepted.md)
- [A drain beside a stopping site took the last route](drain-beside-stopping-site.md)
- [A change of neighbours lifted a drain](drain-lifted-by-neighbour-change.md)
- [A drain was forgotten with the controllers' disks](drain-lost-with-the-store.md)
- [`drain` succeeded, and did nothing, at a site that had missed a new controller](drain-of-a-deaf-site.md)
- [Any drain passed while no transit was sure](drain-passes-while-no-transit-is-sure.md)
- [A drain straight after another site's SIGTERM took the last route](drain-straight-after-sigterm.md)
- [A site that was drained while cut off announced when it returned](drained-site-announces-on-return.md)
- [An old store overwrote the saved plan before any site had reported](export-before-any-site-reports.md)
- [A site with a flaky backhaul flaps without limit](flaky-backhaul-flaps.md)
- [A drain's forecast lost the load of a link that had just been withdrawn](forecast-loses-a-lingering-load.md)
- [A graceful withdrawal got the route damped](graceful-shutdown-passes-damping.md)
- [An old store overwrites the saved plan while half of the sites are down](half-of-the-sites-spare-no-plan.md)
- [A site was held back although no other had IPv6](held-back-site-had-the-only-ipv6.md)
- [Sites were held back although that helped nobody](held-back-sites-stay-dark.md)
- [An import replaced the later pin of a site that was down](import-replaces-a-later-pin.md)
- [A leader that reloaded let a held-back site announce](leader-forgets-held-back-sites.md)
- [A machine's drain could take the last IPv6 route, or overload its site](machines-drain-skips-the-forecast.md)
- [A store that missed only steering commands was trusted](mode-lost-with-a-forced-store.md)
- [A machine from a drained site drained the whole site that it joined](moved-machine-drains-its-new-site.md)
- [A new leader forgot how far a recovery had got](new-leader-forgets-a-recovery.md)
- [A change of leader delayed the baseline's return by up to five minutes](new-leader-reads-old-ages.md)
- [A new site or link began with a withdrawal's penalty](new-site-cannot-be-relieved.md)
- [A flood that began in a long handover was not seen](no-load-in-a-handover.md)
- [A store from an old disk drained every site](old-disk-drains-every-site.md)
- [An export of 0.2.0 replaced the later pin of a site that was down](old-export-replaces-a-later-pin.md)
- [A site obeyed the leader of a store that had been replaced](orders-without-term.md)
- [sFlow from a site's own router hid its full uplink](own-routers-sflow-hides-a-flood.md)
- [A new leader forgot the penalties of failures](penalties-lost-with-leader.md)
- [A pin hid a drain that the store had lost](pin-hides-a-lost-drain.md)
- [Pins got a route damped](pins-get-a-route-damped.md)
- [Retiring a drained site spoiled the plan's backup](plan-backup-refused-after-retiring.md)
- [`steering import` ignores unknown keys](plan-ignores-unknown-keys.md)
- [Without sFlow the planner stopped planning after four minutes](planner-goes-deaf-without-sflow.md)
- [The planner never relieved a site whose clients sent one request on each connection](planner-needs-reused-connections.md)
- [Flowspec policers left the link full, and were never tightened](policers-leave-the-link-full.md)
- [The posture did not come back after an overload that was no flood](posture-not-restored-after-failure.md)
- [A recalled mode overrides mesh.toml](recalled-mode-overrides-the-file.md)
- [A new leader forgot when the posture was restored](reload-forgets-the-restore.md)
- [A renamed machine loses its drain](renamed-machine-loses-its-drain.md)
- [Renaming a neighbour lifted its pin](renamed-neighbour-loses-its-pin.md)
- [A renamed site took over the drain of its name's last bearer](renamed-site-inherits-a-drain.md)
- [A site's restart was booked as a flap](restart-counts-as-flap.md)
- [A restored plan drained the last site](restore-drains-the-last-site.md)
- [The posture came back into a flood that was still there](restore-under-flood-strands-link.md)
- [A site that was down while a service was added became a black hole for it](returning-site-lacks-a-service.md)
- [With sFlow every 20 s, a flood was seen 20 s late](sflow-blinds-planner.md)
- [sFlow from an IPv6 neighbour, or from an agent without an address, was not heard](sflow-unheard.md)
- [A flood of small frames was never seen as an overload](small-frames-never-overload.md)
- [A gateway that had missed a new site hung the connections that moved there](stale-gateway-and-new-site.md)
- [A leader with an older config erased a drain](stale-leader-lifts-drain.md)
- [A site with an old profile announced if it started during an election](stale-site-starts-in-an-election.md)
- [`undrain` did nothing for a drained machine that had become a site](undrain-misses-a-machine-that-became-a-site.md)
- [An undrain did not bring back a link that the leader did not know](undrain-misses-unknown-link.md)
- [On busy cores the worst 5 s use under 95% of the cap](worst-five-seconds-under-95.md)
