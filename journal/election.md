# Election: a lease to find each other, the log to be safe

## The problem

Hosts share only a store with create-if-absent, and any of them can vanish. Winning a log slot is
enough for safety. It isn't enough to start, though: a generation's entry lists its hosts, and a host
can't know who is reachable before the others know whom to call.

## Options

The first two were dropped on paper, and never built.

- **Every host advertises itself in the store, and a candidate lists the adverts.** That is a write
  and a clean-up for each host, and 256 hosts reading 256 files. An advert also doesn't show that
  its host can be reached.
- **A lease that is overwritten.** It is cheaper, but a renewal and a takeover can then both
  succeed, and NFS may serve the old contents for a minute.
- **Chosen: a lease of numbered files.** Taking it and renewing it are the same operation, creating
  the next number, so they exclude each other. The holder deletes all but the last two. A host that
  slept can create a number that was deleted, so every writer lists the folder afterwards. Members
  call the holder, and touch the store only while they hear no heartbeat.

When the leader is killed in the simulator, the election and the first commit take 7.4 store calls
for each host at 8 hosts, 4.4 at 64 and 3.4 at 256, and one generation. So the race isn't staggered.

A member only answers pings, and each ping and answer carries the whole state. An answer therefore
proves that both directions work, and one-way cuts needed no rule of their own.

An agent's clock advances by at most a second for each call. That one line is all that keeps a
paused or starved agent from blaming the others.

Time from a fault to a commit in the next generation, over 40 seeds, on the simulated clock, with 8
hosts, a time-out of 15 s and steps of 0.2 to 0.4 s:

| Fault | Seconds |
|---|--:|
| a member falls silent | 15.8 to 16.4 |
| the leader falls silent | 16.2 to 16.8 |
| the leader is cut off from the rest | 16.9 to 17.9 |

## Wrong guesses

- **"A refused connection means death."** It makes a takeover instant, but a firewall that rejects
  refuses too, and the two sides then take the lease from each other. The first fix let each host
  overrule each holder once. That ends, but badly: a trace showed the sides deposing each other
  host by host, and one host cut off from seven gets a try against each of them, while the seven all
  spend theirs in the first race. Now a host that is deposed while its lease is fresh stops trusting
  refusals. Each takeover uses up one host, so the larger side wins.
- **"That covers firewalls."** One that refuses only the connections that a host makes let that host
  take the others for dead and train alone, in 4 of 4 seeds, while they called it in vain. A leader
  now gives way when more of the "dead" are calling than it has members.
- **"Members will find the new leader by polling."** They polled once a second, and the leader
  waited a second for them, so some missed the generation and forced another. The probe that the
  leader sends to find the dead now also makes the living look.
- **"A store call that takes a time-out has failed."** One small fsync can queue behind a whole
  checkpoint, and the leader would have resigned in the middle of each save. This was found by
  reading, not by a test. Only errors count at once now, and slowness after the watchdog.
