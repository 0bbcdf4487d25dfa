# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, what failed, and why we chose
as we did. [experiments/](experiments) has the code of probes and of designs that lost.

Entries are not kept up to date. For the present, read [the architecture](../docs/architecture.md) and
[the benchmarks](../docs/benchmarks.md). Old entries and experiments use the module, class and page names of their time, so
an experiment may run only at the commit that added it (`git log --diff-filter=A -- FILE`). These are the commonest old words:

| Then | Now |
|---|---|
| exchange, routes | the reduce-scatter, and its plan |
| copies, parcel (before the fleet's step), seal, publish | the weight all-gather, a shard, its checksum |
| vote, poll, ballot | the all-reduce of the step's totals |
| sink, stack | the gradient accumulator |
| shares, pass | the batch assignment, a micro-batch |
| column, member | a data-parallel group, a rank of a TP group |
| gate, receipt | barrier, ack |
| clerk, books, post, roster | store client, commit tracker, control channel, membership |

## Bugs

[The index of bugs](bugs/README.md) sorts them by mechanism, and lists the open ones. Each bug since release 0.3.0 has a file.

- [What may be deleted](what-may-be-deleted.md)
- [Finding a run's inputs](finding-inputs.md)
- [A run's sources as a typed record, and three merges that were not made](typed-sources.md)
- [Telling an edit from an upgrade](edit-or-upgrade.md)
- [Watching what `forward` changes](watching-forward.md)
- [Leads that nobody has followed](leads.md)
- Leads that were no bugs, about [the cluster](leads_that_held/cluster.md), [data](leads_that_held/data.md), [memory](leads_that_held/memory.md), [models](leads_that_held/models.md) and [stores](leads_that_held/stores.md)
- [Deleting guesses](deleting-guesses.md)
- [The smaller fixes of release 0.4.0, and what its fixes cost](fixes-of-0.4.0.md)
- [Checking the fixes of 0.7.0](checking-the-fixes-of-0.7.0.md)
- [The stored bug scripts on 0.7.0](stored-scripts-on-0.7.0.md)
- [Compatibility of 0.7.0 with the six releases before it](compatibility-of-0.7.0.md)
- [Reviewing the last changes of 0.7.0](reviewing-0.7.0.md)
- [The further notes of release 0.7.0](notes-of-0.7.0.md)

## Decisions of release 0.8.0

- [A host's arithmetic in the brief's job](a-hosts-arithmetic.md)
- [Three machines that make the very same error](a-vote-of-three.md)
- [Choosing the step](choosing-the-step.md)
- [Commits beside full saves, and the way back from a large loss](commits-beside-saves.md)
- [Which host holds up the job](holding-up.md)
- [One reading of the job in force](job-in-force.md)
- [Judging integer sums by their own noise](judging-sums-by-their-noise.md)
- [Why frames came late, and what the host's main thread costs](late-frames.md)
- [Outputs in a bucket](outputs-in-a-bucket.md)
- [A floor for each row of integer sums](own-floors.md)
- [Replaying held-out passes](replaying-held-out-passes.md)
- [Stays, seniority and the hosts that a fleet needs](stays.md)
- [Beginning a step on prepared weights](step-ahead.md)
- [The brief's job in a 12 s step](twelve-seconds.md)
- [What the log says of a difference before a third host has settled it](unsettled-differences.md)
- [What lockstep lost since its 13.0 s](what-lockstep-lost.md)
- [Who computes and who owns, on uneven hosts](who-computes.md)

## Arithmetic and kernels

- [The tree, or order-free fixed-point sums](tree-or-fixed-point.md)
- [The document is the standard](the-document-is-the-standard.md)
- [The matrix product](matrix-product.md)
- [The int8 scheme](int8-scheme.md)
- [The int8 product: quantizing while packing, and packing once](int8-products.md)
- [int8 on AMX, I8MM and AVX-VNNI](other-processors.md)
- [The int8 product on real AMX](amx.md)
- [The work beside the products: LoRA's packing, the digest and the update](beside-the-products.md)
- [int8-max: Muon and attention's forward pass in int8](next-precision.md)
- [int8-max: only whole bands are quantized](int8-max-centres.md)
- [What is left in the kernels with the same bits](limits-of-the-kernels.md)
- [The target's row: an account of its time, and fewer waits](the-targets-row.md)
- [The order of attention and of the softmax over the vocabulary](attention-and-softmax.md)
- [Hidden keys that are not finite](hidden-keys-that-are-not-finite.md)
- [The step digest and the gradient norm: two sums with no order](digest-and-norm.md)
- [Metrics that no layout changes](metrics.md)
- [What went into C](what-went-into-c.md)
- [Threads in a rank](threads.md)
- [One held-out loss](one-held-out-loss.md)
- [The order of the gated delta rule](delta-rule.md)
- [Routed experts](routed-experts.md)
- [Attention sinks](attention-sinks.md)
- [Leaving out padding](padding.md)
- [Experts and the hybrid against PyTorch](architectures-against-pytorch.md)
- [int8-full: the output layer in integers, and activations in bfloat16](int8-full.md)
- [Attention in integers](integer-attention.md)
- [Three times PyTorch on one host](three-times-pytorch.md)
- [Computing a saturated step again](uncapped-sums.md)

## Models and tracing

- [From a user's model to kernel calls](tracing-and-lowering.md)
- [Speed tricks as passes, and a precision as a value](passes-and-precision.md)
- [A reference that shares no lowering](plain-interpreter.md)
- [PyTorch's value, or a refusal](pytorch-idioms.md)
- [Keeping stored runs through new keys and new traces](editions.md)
- [Gradients without a copy for each slice or leaf](gradients-without-copies.md)
- [Published weights, and running a trained model](published-weights.md)
- [Adapters, changed losses, and where an export came from](weights-in-and-out.md)
- [Importing PyTorch modules](importing-pytorch.md)
- [Reading PyTorch's operations whole](reading-operations.md)
- [Checking every import against PyTorch](import-check.md)
- [A second sweep of PyTorch idioms](second-idiom-sweep.md)
- [When an export may claim a class of transformers](export-comparison.md)
- [The user names a term or an output](named_terms_and_outputs.md)
- [A `forward` must be pure](pure_forward.md)
- [Importing a model that no host can hold](large-imports.md)
- [From an import to its first step](import-time.md)
- [What comes with a run's weights](lineage.md)

## Tensor parallelism and ZeRO

- [A TP group inside a host](tp-inside-a-host.md)
- [Ranks steal work while they wait](work-stealing.md)
- [Where the memory goes](activation-memory.md)
- [Counting all of a host's memory](counting-all-memory.md)
- [A host's memory through saves, outages and loads](memory-through-faults.md)
- [Waves, and the rest of a lone host's gradients](waves.md)
- [One step loop, one start of a rank, and the optimizer's rules](one-step-loop.md)
- [Muon on sharded state](muon.md)
- [A batch that ramps](batch-ramp.md)
- [How gradients reach their owners](gradient-exchange.md)
- [Sharded gradients, in bfloat16](sharded-gradients.md)
- [One copy of the weights a host, and how it is checked](weight-copies.md)
- [Sending weights as differences](weight-differences.md)
- [Checking master weights and moments between steps](state-at-rest.md)
- [Choosing a layout, and sharing work with a slow host](choosing-a-layout.md)
- [Work finer than a row: handing over layers](handing-over-layers.md)
- [What a step loses besides its slowest host](beyond-the-slowest-host.md)
- [Cheaper bytes, with no bit changed](cheap-bytes.md)
- [Integer sums, and rows that are claimed during the step](integer-sums.md)
- [Integer sums without bias](unbiased-sums.md)
- [Balancing follows the traced loss](balancing-by-the-loss.md)
- [One step late](one-step-late.md)
- [The cost model in `plan`](cost-model.md)
- [Replicas take turns on the cores](taking-turns.md)
- [What a host loses outside the passes](outside-the-passes.md)
- [Keeping the stages through a change of hosts](resizing-stages.md)
- [Zones](zones.md)
- [Choosing a pipeline's shape by time](choosing-by-time.md)
- [A core's rate in `plan`](core-rates.md)
- [Recomputing only what is cheap](selective-recomputation.md)
- [Balancing stages and their chains](balancing-stages.md)

## Hosts, the network and faults

- [The processes on a host](processes.md)
- [Moving bytes between ranks](transport.md)
- [One window for all peers](send-window.md)
- [Election: a lease to find each other, the log to be safe](election.md)
- [What hosts prove to each other](what-hosts-prove.md)
- [One failure policy: does the failure follow the host, or the work?](failure-policy.md)
- [Spot checks: what to redo, and how often](spot-checks.md)
- [Voiding the steps of a host that computes wrongly](voiding-steps.md)
- [False alarms on starved cores](starvation.md)
- [A late rank, or a cut](late-or-cut.md)
- [Waiting for the last hosts](gathering-hosts.md)
- [The memory of `samebits trace`](trace-memory.md)
- [The simulator, and what it found](simulator.md)
- [Checking the promises from the outside](promise-check.md)
- [Sweeping combinations of features](combinations.md)
- [How a host hears of a preemption](notices.md)
- [Pipeline stages](pipeline-stages.md)
- [Unproven steps, and a search that reads only the log](unproven-steps.md)
- [Waiting out an outage of the store](waiting-out-an-outage.md)
- [Changes of hosts: joiners, small hosts, places and upgrades](when-joiners-get-a-restart.md)
- [The check of replaced fault tests](replaced-fault-tests.md)
- [Computing during the load](computing-during-the-load.md)
- [Keeping finished leaves](kept-leaves.md)
- [The 9B model on real hosts](nine-billion-on-real-hosts.md)
- [Noticing silence, and stopping in mid-step](noticing-silence.md)
- [What a change of real hosts costs](changes-of-real-hosts.md)
- [Cheaper changes of hosts](cheaper-changes-of-hosts.md)
- [Evidence that names no machine](machines-in-doubt.md)
- [What grows on 256 small hosts](many-small-hosts.md)
- [The time kept on a spot fleet](spot-fleet.md)
- [Counting lost generations](setbacks.md)
- [Stages on 64 real hosts](stages-on-64-hosts.md)
- [An hour of the 2B job on a real spot fleet](an-hour-on-real-hosts.md)
- [Continuing a published model with the delay](continuing-with-a-delay.md)
- [Checking 0.5.0 against the earlier releases](checking-0.5.0.md)
- [Figures that left the page of benchmarks](earlier-benchmarks.md)
- [0.7.0 against 0.6.0 and the first complete commit](old-against-new-0.7.0.md)
- [Freed buffers, and the room for a load](freed-buffers.md)
- [The notes of release 0.4.0, in full](notes-of-0.4.0.md)
- [The promise check of 0.5.0](promise-check-of-0.5.0.md)
- [The promises after the first fixes of 0.5.0](promise-check-after-the-first-fixes.md)
- [The promises after the second fixes of 0.5.0](promise-check-after-the-second-fixes.md)
- [The promises after the third fixes of 0.5.0](promise-check-after-the-third-fixes.md)
- [Second opinions on the known faults and on changed tests](second-opinions.md)
- [Second opinions on the later fixes](more-second-opinions.md)
- [Second opinions on the last changed tests](last-second-opinions.md)
- [Cases that no storm had tried](cases-that-no-storm-had-tried.md)
- [The promises after the last fixes of 0.6.0](promise-check-of-0.6.0.md)
- [Checking release 0.6.0](checking-0.6.0.md)
- [What became of each known fault of 0.5.0](known-rows.md)
- [The scripts on verdicts, and why they lost their scenes](scripts-on-verdicts.md)
- [What the store's fixes cost](what-the-stores-fixes-cost.md)
- [Tests that failed only sometimes](racy-tests.md)
- [The 9B job with rows of 8,192 tokens](rows-of-8192-on-real-hosts.md)
- [Two weeks on one machine](two-weeks-on-one-machine.md)
- [A long fleet](a-long-fleet.md)
- [The watchdog counts moves](counting-moves.md)
- [Encrypting the traffic between hosts](encryption.md)
- [A host needs only the run and its data](a-host-needs-only-the-run.md)
- [Stored verdicts, and juries](stored-verdicts.md)

## The fleet's step

- [The fleet's step on real hosts, and where its time goes](real-2b-fleet.md)
- [The 9B job on a real fleet](real-9b-fleet.md)
- [What the real fleets left to mend](after-the-real-fleets.md)
- [Release 0.7.0 on real fleets](real-fleets-of-0.7.0.md)
- [Adopting 0.7.0, as a new team would](adopting-0.7.0.md)
- [Timing the fleet's step on one machine](fleet-on-one-machine.md)
- [Leading a fleet](fleet-leader.md)
- [The fleet's messages and its entry in the log](fleet-messages.md)
- [Requests between the hosts of a fleet](peers.md)
- [A fleet's host process: its outbox, its working copies and its reports](fleet-host.md)
- [A fleet's owner: states that never change, checked totals, and the first base](fleet-owner.md)
- [Streaming a leaf, and fitting 9B on one host](fleet-leaves.md)
- [Parcels of several leaves](fleet-parcels.md)
- [The fleet's step without the delay](fleet-without-the-delay.md)
- [The calm step on hosts that other tenants slow down](calm-step.md)
- [What a fleet's host does beside its passes, and what a silent loss costs](fleet-cpu.md)
- [One whole host of the 9B job within its memory](fleet-memory.md)
- [A fleet's disks: saved totals, and disks that fail](fleet-disk.md)
- [A fleet's store: late uploads, dates, changed files and a rebuild's reads](fleet-store.md)
- [Held-out passes on the fleet's step](fleet-held-out.md)
- [Spot checks in the fleet's step](fleet-spot-checks.md)
- [Leavers, and a leader among them](fleet-leavers.md)
- [What a change of leader costs, and who is left out](fleet-takeovers.md)
- [What still ended a whole fleet](fleet-restarts.md)
- [A fleet of 256 hosts](fleet-of-256.md)
- [What `plan` and a start say about the fleet's step](planning-a-fleet.md)
- [Checking the fleet's step from the outside](checking-the-fleets-step.md)
- [Checking 0.7.0 with everything at once](checking-0.7.0.md)
- [What the fleet's step leaves of lockstep](lockstep-caches.md)

## The store and audits

- [Changing a run in place](amendments.md)
- [Watching a run from its store](watching-a-run.md)
- [The run log: finding its end, and going on past damage](run-log.md)
- [Shards: small files, written side by side](shards.md)
- [Saving without a copy of the state](saving-without-a-copy.md)
- [Recovering from what the survivors hold](recovery-from-memory.md)
- [How often to save](checkpoint-interval.md)
- [Retention, and readers of a live run](retention-and-readers.md)
- [One slow thing](one-slow-thing.md)
- [What is left in a bucket](left-in-a-bucket.md)
- [Schedulers, credentials and other clouds](schedulers-and-clouds.md)
- [Replay without the user's code, and forks that stand alone](replay.md)
- [Checkpoints that describe themselves](checkpoints-that-describe-themselves.md)
- [No reader answers from before a rewind or a void that it could see](readers-and-rewinds.md)
- [Durability on a MinIO with several drives](several-drives.md)
- [Which replies of a bucket count](replies-of-a-bucket.md)
- [Every step a checkpoint](every-step-a-checkpoint.md)
- [Frozen weights, stored once](frozen-weights-once.md)
- [Intents: a void is stored beside the checkpoints before it is logged](intents.md)
- [One answer to what a checkpoint needs](what-a-checkpoint-needs.md)
- [Auditing a model that no host holds](state-on-disk.md)
- [A fork without its parent](a-fork-without-its-parent.md)
- [Honest names for the log's entries](entry-names.md)
- [Restoring a backup](restoring.md)

## Data and everyday use

- [Knowing the data without reading it at every restart](data-fingerprints.md)
- [Giving text transformers' tokens](tokenizers.md)
- [A fork's place in the data, and data without targets](rows-and-targets.md)
- [Preparing corpora and chats](corpora-and-chats.md)
- [A second look at chats, tokenizers, adapters and forks, by a model](data-sweep.md)
- [The order of a mixture](mixtures.md)
- [A mixture's sources have separate shuffles](separate-shuffles.md)
- [Files that only look bare, and keys that do nothing](only-tokens.md)
- [Leaks are measured by the tokens that matches cover](leaks-by-coverage.md)
- [Token files in a bucket](data-in-a-bucket.md)
- [Output that can't stop training](output-and-tensorboard.md)
- [Inspecting a step, and a model that stays loaded](using-a-model.md)
- [Metrics, steps' times, and signed receipts](watching-and-signing.md)
- [First use](first-use.md)
- [Finding the design from the README: a model's reading](finding-the-design.md)
- [Can a step be read from the source alone? A test by a model](reading-test.md)
- [A review of the source's style, by a model](style-review.md)
- [One job a folder, and what could not be removed](one-job-a-folder.md)
- [A run that takes its rows as they come](fed-rows.md)
- [A feed's function runs in the script's own process](where-a-feed-runs.md)
- [Files as people save them](files-as-people-save-them.md)
- [One decoder for all of a model's sequences](one-decoder.md)
- [Running a model across hosts](running-across-hosts.md)
- [Checking inference and replays on several hosts](checking-inference-and-replays-on-hosts.md)
- [Shared prefixes, and the time of a token](sampling-speed.md)
- [A bucket wherever a path works](a-bucket-for-a-path.md)
- [Who reads a user's dataset class](who-reads-a-class.md)
- [New folders, and quicker tests](folders-and-quick-tests.md)
- [A shorter manual, and merges that saved nothing](a-shorter-manual.md)

## Measurements

- [The benchmarks of release 0.2.0](benchmarks-of-0.2.0.md)
- [Measuring against PyTorch](benchmark-method.md)
- [The baseline, which entries call `first-cluster`](first-cluster.md)
- [Where a step's time goes](where-the-time-goes.md)
- [Against PyTorch: the goals, the sweep and every run](measured-against-pytorch.md)
- [Recovery and scale on one machine: the goals, and side runs](measured-at-scale.md)
- [Measured on real networks](measured-on-real-networks.md)
- [What separate machines changed](real-networks.md)
- [The 2B model on 16 and 64 real hosts](the-2b-model-on-real-hosts.md)
