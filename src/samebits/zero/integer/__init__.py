"""The reduce-scatter for `train.gradients = "integer"`, whose sums are exact in any order.

    memory          each rank's accumulator, which the other ranks of its host can read
    accumulator     backward rounds each leaf's gradient, and adds it there
    reduce_scatter  a host sends one sum to each owner, however many leaves it took
    coding          such a sum in about five bits a value
    operations      the adding and the coding, in calls that spot checks can redo

optim/quanta.py has the arithmetic.
"""
