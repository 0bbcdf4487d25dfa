# Memory

- **A host took 1.7 GiB more than `plan`'s first figure.** It had the spare memory, and stayed 5.9 GiB under the second figure. We tried to make a host pass the first figure without any to spare, and couldn't.
  Four real hosts of two ranks trained a Llama of ten layers of width 1,024, with bfloat16 gradients, 3 or 7 rows, and three saves. In three runs one host was slowed by pauses. We told each host how much memory was free, and sampled its PSS, which leaves out sockets' buffers.
  With 8 GiB, the fullest host passed the first figure in two runs of five: at most 1,424 MiB for 1,339, where the second figure was 1,839. With just enough for the first figure, it stayed at least 7% under it in all four runs. The 64 hosts weren't run again.
