# Status said "calm" while a flood filled something before the filter

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** A link was far narrower than its declared capacity. Under a flood, 19 to 62% of payments were on time, and status said "calm".

**Cause.** Harm from full links was only estimated, from declared capacities.

**Fix.** Gateways count the gaps in what clients send, and the silences after which they must ask again. Status names the loss if it is over 5% of packets in 8 of the last 12 seconds. The same run then said "12% of clients' packets lost on their way", with 38% of payments on time (one run). A card's drop counters would have missed this case, since the router dropped the frames.

**Test.** `Attacks.HeavyLossIsATroubleOnlyWhileItLasts`.

**Still open.** The share is too low, since a lost SYN is never seen and a long gap counts once. For that reason status stayed calm when a limit on each flow of the backhaul stopped large uploads.
All lanes between two nodes share one pair of ports (`test_a_site_spreads_a_gateways_shards_over_several_flows`). A port for each lane would lift such a limit, but was not built: pings measure only one path, so a dead path of another port would cut a shard off unnoticed.
