# Zones

## The problem

Spot hosts come from several zones, and clouds charge about 2 cents for each GB between them. Every host sent its sums to every owner, so they crossed once for each host.

## The options

These are **worked out** for the 9B model with Muon, in 8 stages over three equal zones, in GB a step. A host's sums and weights are 1.1 bytes a parameter, and a zone's 1.25.

| | 64 hosts, 0.4M tokens | 256 hosts, 1M tokens | 256 hosts, 4M tokens |
|---|--:|--:|--:|
| zones unknown | 130 | 390 | 870 |
| **each stage in one zone,** so that only activations cross | 26 | 69 | 275 |
| a whole pipeline in each zone, and relays that add its sums and pass weights on | 43 | 43 | 43 |

Of the relays' 43 GB, Muon's matrices are 21. So placing stages wins below about 0.65M tokens a step, or half that with AdamW, and **relays win above.**

We built the placing. It changes only the planner, so it can't move a bit or add a wait, and a zone needs only a few hosts.
Relays need each zone to hold a whole pipeline, paths that stay in a zone, and a second hop in both collectives. They weren't built or measured.
They are still the only way for a job without stages. As for peers, stages already divide a rank's by their number: 31 on 256 hosts, where two levels would give 30.

## Measured

`experiments/zone_bytes.py` counts what real ranks send, on 12 hosts in three zones on one machine. Its Llama has 10M parameters, and the 9B job's ratio of activations to those.
Figures are MB a step, as means of the first three. Every run had the reference's digests.

| Layout | Sums | Weights | Muon | Activations and their gradients | All |
|---|--:|--:|--:|--:|--:|
| no stages | 85.3 | 32.0 | 26.6 | 0 | 144.1 |
| 3 stages, zones unknown | 32.0 | 10.0 | 25.6 | 29.0 | 98.8 |
| 3 stages, zones named | 0 | 0 | 0 | 29.8 | 32.1 |

The rest is mostly the passes for the first quanta.

## A price was not enough

At first the planner only priced each crossing byte. With large batches a stray host costs about what it gains, so within ten changes six of eight stages had mixed zones.
Now a host goes only to its own zone's stages, and the price only chooses their number and cuts. On 256 hosts with 4M tokens a step, the simulated share fell from 64.5% to 60.7% for it.
