# A feed's function runs in a fork of the script

The function used to travel with the job: pickled to a new interpreter, and forked from a rank. Whatever pickling changed, it changed in silence.

Now `train` and `join` first fork a feed server from the script. A rank connects to it, and passes the file that holds its host's weights.
The server forks a feeder for that rank, and kills it when the rank goes.

Calling the function in the script's own process would have kept its threads and connections too. But the watchdog couldn't end a call that hangs
there, and a crash of the function would take the host along.

A fork has no threads, which has three consequences:

- GNU's OpenMP hangs in a fork of a process that has used it. Its threads are ended just before the fork, and both sides start new ones.
- A pool that the script had started would hang. A `ThreadPoolExecutor` gets new threads. Any other is closed in the fork, and the error says so.
  Before, the script's own pool was refused as unpicklable, but an imported module's was made anew.
- If the script has used a bucket, as it has whenever the run is in one, the function can't open one through samebits. That worked before.
  It now gets an error: in a trial, a fork's request crashed obstore in the parent.
