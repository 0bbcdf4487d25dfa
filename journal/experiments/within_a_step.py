"""What moving work within a step could gain, for the 2B model in int8 on 16 simulated hosts.

The hosts start level. Each one's speed then wanders, with a memory of so many seconds, by enough to
change its step by 5.5%. Every design is flattered: deciding, and making programs, cost nothing.
Run from the repository's root: python -m journal.experiments.within_a_step
"""

import numpy as np

HOSTS, DRAWS, JITTER, TICKS = 16, 400, 0.055, 100
ROW, LINK = 12.5, 12.6  # seconds to compute a row, and to send a gradient
TAX = 1.7 / ROW  # of a host's cores, for sending some layers' gradient once more


def progress(rows, memory, chance):
    """When each host has done each hundredth of its work, in ideal steps, and some more."""
    keep = np.exp(-rows * ROW / TICKS / memory)
    noise = chance.standard_normal((2 * TICKS, DRAWS, HOSTS))
    for tick in range(1, len(noise)):
        noise[tick] = keep * noise[tick - 1] + np.sqrt(1 - keep**2) * noise[tick]
    noise *= JITTER / noise[:TICKS].mean(0).std()
    return np.cumsum(np.exp(noise - noise.var() / 2), 0) / TICKS


def last_layers(times, rows):
    """Every host runs single rows, and may give a quarter of its last one away as forward gets
    there. All then know how late each is so far, and how much of that usually lasts."""
    at = int(TICKS * {2: 0.29, 4: 0.64}[rows])
    so_far, ends = times[at], times[TICKS - 1]
    guess = np.polyval(np.polyfit(so_far.ravel(), ends.ravel(), 1), so_far)
    # With more than two rows, the giver's other rows are no longer one subtree either.
    giving, taking = 1 - TAX * (rows > 2), 1 + TAX
    low, high = guess.min(1, keepdims=True), guess.max(1, keepdims=True)
    for _ in range(30):
        level = (low + high) / 2
        given = np.clip((guess - level) / giving, 0, 0.25 / rows)
        taken = np.clip((level - guess) / taking, 0, None)
        short = given.sum(1, keepdims=True) > taken.sum(1, keepdims=True)
        low, high = np.where(short, level, low), np.where(short, high, level)
    ticks = np.rint(TICKS * (1 + taken * taking - given * giving)).astype(int) - 1
    return np.take_along_axis(times, ticks[None], 0)[0]


def helped_at_the_end(times, faster):
    """Once the nth host to finish is free, the nth latest goes so much `faster`."""
    ends = np.sort(times[TICKS - 1])
    free = np.minimum(ends[:, ::-1], ends)
    return free + (ends - free) / faster


def main():
    backward = 2 * ROW * 2 / 3  # of the last two rows
    # A layer's int8 operands are about as large as its gradient, so the link limits both of these.
    faster = backward / LINK
    print("rows, memory: step over the ideal with nothing | last layers | helped | and a free link")
    for rows in (2, 4):
        for memory in (2, 10, 30, 300):
            times = progress(rows, memory, np.random.default_rng(0))
            designs = (
                times[TICKS - 1],
                last_layers(times, rows),
                helped_at_the_end(times, faster),
                helped_at_the_end(times, 2),
            )
            print(rows, f"{memory:3} s", *(f"{ends.max(1).mean():.3f}" for ends in designs))


if __name__ == "__main__":
    main()
