"""The leader's side of a generation whose hosts take the fleet's step. Start at `monitor`.

    layouts      a fleet's layout as the log has it, and one host's plan
    takeover     which hosts' processes a new leader can go on with
    members      the hosts that the log names, and the entries that change them
    changes      joins, notices, losses and troubles, none of which ends another host's processes
    tracker      the table's whole steps and saves, and when a full save is due
    time_kept    where the hosts' time goes
    monitor      sends the tables, and says when the generation ends
    committer    writes all that to the log

`samebits.fleet.table` decides who computes and owns what.
"""
