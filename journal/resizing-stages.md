# Keeping the stages through a change of hosts

A resize divided all hosts afresh, which took the leader 5 to 17 s and made survivors' weights useless. It now starts from the last layout.
