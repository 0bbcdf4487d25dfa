# What a change of real hosts costs

## The questions

The 2B job needs 27 GiB on each of 16 hosts, so one machine can't hold it. Its small stand-ins have no real links, and their updates and loads take milliseconds.

1. What do a notice of 15 s, a join and a silent loss cost now? In release 0.4.0 they cost 186, 65 and 128 s.
2. Silence is now noticed in about 4 s. Does that raise false alarms where the links share their cores with the passes?

Sixteen hosts are what those figures of 0.4.0 were measured on.
