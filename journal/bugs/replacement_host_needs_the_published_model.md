# A replacement host needs the published model

**Found by:** a model that compared the manual with the code.

**How it showed:** One guide of 0.5.0 said that a replacement "needs only samebits and the data". Another said that every host needs the published model's folder or download.
A host without that folder is refused at its start, even with no config, in 0.5.0 and now.

**Why the second guide is right:** A host reads the starting weights long after step 1. It rebuilds a damaged shard of frozen weights from them, and a recheck or a void may begin at step 0.
A host that joined without them would fail in the middle of a recovery, so it is refused at once, with the option that names the folder. Copying a published model into every run would be a new feature.

**Fix:** Both guides now say the same. The code is unchanged.

**Cost:** None.
