# PyTorch's value, or a refusal

**The problem.** `samebits.nn` borrows PyTorch's names, so people bring PyTorch's meanings. The
tests compared both on normal random floats and with keywords, where they agree. They didn't on
masks, integers, ties, infinities, positional arguments or anything that happens around `forward`.

**The sweep.** `tests/nn/test_sweep.py` runs one piece of source text in both libraries. Each float
operand is a parameter, so every element has its own gradient, and one NaN can't hide the others as
it does in a summed loss. Its first run found no more faults than reading the code had. Its 15
failures were inputs that PyTorch refuses, one odd dtype, and PyTorch's own errors: the float32
gradient of `var` on a row of 1e9 is -3.5 and not 0, and `2 ** 100` is 0. So at the edges a gradient
may match PyTorch's float64 instead. Integer sums and maxima in float32 were missed at first, because
a relative tolerance hides an error of 64 in a timestamp. The cases now subtract the large part.

**In-place operators.** Three options, of which only the last was built:

- Refuse them all. That breaks `x += f(x)`, which is common and was right.
- Change the Python object, so that other names see it. That silently changes programs that relied
  on "tensors never change", and views would need a scatter operation.
- Give the name a new tensor, and refuse any later read of the old one or its views. No value
  changes. The price is that it also refuses separate parts of one tensor, as in `q *= s` after a `chunk`.

**log_softmax.** `x - logsumexp(x)` is 0 for a row of -1e9. The usual `(x - top) - log(sum)` would
change the last bits of every model that uses it. So the largest logit is taken out only where its
size is over 16. Below that the old formula is off by under 1e-6, and a frozen job that uses it gives
its 300 digests from the new graph too.

**Random numbers.** Tracing twice and comparing misses a coin that falls the same way twice. So the
states of the generators in reach are compared before and after. A generator that `forward` makes
without a seed has no "before", and a profile hook catches its call to `os.urandom`. With that and
the checks for stale reads, tracing a Llama of 32 layers takes 62 ms, up from 25. Not caught: an
unseeded `random.Random()`, which seeds itself in C, and a generator inside a container or another
object.

**Left as it is.** The gradient of `relu` is `dy * 0` where it is off, so an infinite `dy` becomes
NaN, where PyTorch selects 0. A `where` around every ReLU would cost every model a pass, and the
NaN is not silent: the step is reported as not finite.
