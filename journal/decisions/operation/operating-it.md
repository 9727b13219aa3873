# What an operator's second day showed

The deployment guide was already run by a test, but only as far as a drain and an upgrade. Everything after that had
unit tests at most. So the mesh of the guide was left running under systemd and operated by hand, from the docs. What
went wrong is below. The walk then became `tests/deployment/operate.sh`.

## A reload must answer

`systemctl reload` sent SIGHUP, so it succeeded whatever the files held. The docs said to start a new site "once the
others have reloaded", and nothing could tell whether they had. For a revocation that is a hole: one forgotten node
still admits the old certificate.

A reload is now a call on the daemon's socket, which returns the error. Each node also reports a fingerprint of its
mesh and revocations. `status --wait` does not wait for equal fingerprints, since nodes differ on purpose in the middle
of a change. It lists them, and an alert fires after 30 minutes.

The first version had a fault that a mesh with one controller cannot show. Controllers pass unknown calls to the
leader, so `seawall reload` on a follower reloaded the leader, and reported success. It was noticed only because the
answer names the node.

## Readiness belongs to the components

The command worked readiness out from nine fields of other components' status. It could say only which node was not
ready, and it called a mesh ready whose rules were on hold after a lost store. Now each component names what it needs
where it builds its status, and the same words reach `status`, systemd and the dashboard.

## A trunk worked in the filter and nowhere else

The filter's own tests passed tagged frames. On a site whose session is on a VLAN of the filtered interface:

- `check` called the session's address missing, while its other advice was to name the trunk and not the VLAN.
- With two neighbours, all packets counted for the link `other`, because their MAC addresses were looked up in the
  trunk's ARP table.

The test machine's kernel has no 8021q driver, so the test tags frames in a small Python program.

That program caused a wrong guess. With the flood sent through it, a site never learnt its router's MAC address again
until the flood ended, which looked like the filter starving ARP. With the flood written straight to the trunk, ARP
worked at once. The likely cause is that the router's reply always met the tagger's full queue. To be sure, the first
flood was played at a site with no tagger: 330,000 packets a second, a fifth of them forged SYNs to port 22. With both
ends' ARP entries deleted each time, three logins to a real sshd took 0.4 to 0.6 s, and the BGP session stayed up.

## A daemon started by hand

Typing `seawall site` beside the running service failed on a port, but had by then replaced the API socket, so local
commands stopped working. Binding the port first was tried, and did not help for the same user, since that port is
shared with `SO_REUSEPORT`. A daemon now refuses a socket on which another still answers.

The manual's own `seawall controller --force-store`, typed as root, would have left files that the service cannot
open. A daemon now refuses another user's folders, and the manual has a command that the test runs.

## What was found sound

- Replacing a site's, a gateway's and a controller's certificate, each first on its own node, changed no route.
- Growing from one controller to three, retiring the first, and adding a gateway lost no request.
- 305 variants of the files that users write, as other editors and spreadsheets save them, gave no silent misreading
  but one: an AS relationship whose first cell is a spreadsheet's `#` error counts as a comment.

Grafana itself could not be had. The test has Prometheus scrape the mesh with the manual's config, and requires data
for each panel's query.
