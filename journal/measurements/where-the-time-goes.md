# Where the time goes

**The question.** A keyed request costs about 200 µs at origins in the benchmark, and cost 354 µs in the last full-size run, two releases ago. One machine is full at 40,000 requests a second.
So only separate machines can say what a request costs now at 300,000 a second, where that goes, and which requests are late.
The smallest cluster that has given a valid run has 94 machines of 8 cores: one for each site and gateway, three for applications and one for controllers.

**The second question.** That run collapsed before the flood. Did a change since 0.5.0 cause it, and what holds the permits so long? Nine gateways at 90,000 a second have the same load each, on 31 machines.
The same cluster then asks whether the fixes end the collapse.
