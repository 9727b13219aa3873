# A key raced from three origins was refused at all three

**Found by** a model tester: 5 and 8 of 320 raced keys got 503 everywhere, and ran nowhere.

**Cause.** Each attempt had its own voter's yes and two noes, and took those for a rival's quorum though they backed different rivals. So none yielded, and all gave up together.

**Fix.** Noes make a quorum only if they back one attempt. Otherwise all but the highest yield, as in a split between two.
That alone left 3 to 7 tries in 960 with a 503, apparently from asking the other loser whether it was running. A loser now hears of the highest rival first.

**Tests.** `OneClaim.*ThreeWaySplit*`. A race in the simulation passed without the fix too, so it was dropped.
