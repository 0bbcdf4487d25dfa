# A joiner with a feed's function ends with the hosts that lack it (open)

**Found by:** the last check of the promises, a model, once, in storm 41102.

**How it showed:** The only script was lost, and the other hosts ended with 75 after three tries, which took 3 s. A new host with the script had called at least 4 s before. It ended too, and was told that no host had the function. No step was lost.

**Cause:** It was taken into none of the three tries. We don't know why.

**Test:** None. In the simulator, a script that starts during the third try trains on.

**Cost:** That host must be started again, as code 75 says.
