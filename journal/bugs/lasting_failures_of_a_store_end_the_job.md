# A store that keeps failing some writes ends the job (K45)

**Found by:** a model that read the code.

**How it showed:** A full directory, or a store that takes small writes but no shard, ends the job after three generations. Keys that stay expired end their hosts.

**Why it stays:** We think it is no bug. Each host ends with code 75 and the cause, nothing that was saved is lost, and the same command resumes. The job can save nothing in that state, so it would only redo the same steps on paid hosts until someone acts. One bad reply, and an outage of up to 15 minutes, end nothing.
