// What a product does with a tile's finished sums: it adds the addends and writes them out, or
// rounds them into integer sums.
#pragma once
#include "panels.h"
#include "rounding.h"

enum { QUANTA = FIRST_A + 2, OFFSET, FLAGS }; // the last arrays of `matmul_rounded`
enum { CAP = 1 };                             // among its reals

// Runs `body` with a `line` for each of `rows` rows of `x`. Each format gets its own copy.
#define OUTPUT_CELLS(x, body)                                                                      \
    UNROLLED(half, 2) if (half == (x).half) CELLS(i, j, rows) {                                    \
        const Row line = columns((Row){(x).at + (row + i) * (x).step[0], 0, half}, column, count); \
        body;                                                                                      \
    }

// What `add_rounded` would do with these sums. The one addend, if any, has the integers so far.
INLINE void round_sums(const Job *job, const Line *sums, int rows, long row, long column,
                       long count) {
    const Array out = job->array[0], before = job->array[FIRST_ADDEND];
    const Array quanta = job->array[QUANTA], flags = job->array[FLAGS];
    const float offset = SIZE('E') ? *(float *)job->array[OFFSET].at : 0, cap = job->real[CAP];
    for (long i = row; i < row + rows; i++, sums++) {
        Rounder rounder = {1 / *(float *)row_of(&quanta, i, 0, 1).at, offset, cap};
        const Row to = {out.at + i * out.step[0] + 4 * column, count};
        const Row from = {before.at + i * before.step[0] + 4 * column, count};
        UNROLLED(j, TILE_VECTORS) {
            const Floats x = first_lanes(count - j * LANES, sums->at[j], splat(0));
            store(to, j * LANES, add_term(&rounder, before.at ? load(from, j * LANES) : splat(0), x));
        }
        raise_flags(&rounder, flags.at ? row_of(&flags, i, 0, 1).at : NULL);
    }
}

// Adds the addends in order and then +0, and writes out `count` columns of each row of sums.
INLINE void epilogue(const Job *job, const Line *from, int rows, long row, long column,
                     long count) {
    if (job->real[CAP]) return round_sums(job, from, rows, row, column, count);
    const int rounds = rounds_sums(job);
    Line sums[TILE_ROWS];
    CELLS(i, j, rows) sums[i].at[j] = from[i].at[j];
    for (const Array *x = job->array + FIRST_ADDEND; x < job->array + job->arrays; x += 3) {
        if (x->at && rounds) {
            CELLS(i, j, rows) sums[i].at[j] = to_bf16(sums[i].at[j]);
            OUTPUT_CELLS(*x, sums[i].at[j] += to_bf16(load(line, j * LANES)))
        } else if (x->at) {
            OUTPUT_CELLS(*x, sums[i].at[j] += load(line, j * LANES))
        }
    }
    const Array out = *job->array;
    if (rounds && !out.half) CELLS(i, j, rows) sums[i].at[j] = to_bf16(sums[i].at[j]);
    OUTPUT_CELLS(out, store(line, j * LANES, sums[i].at[j] + 0.0f))
}

// The same for sums of any size, whose rows are `width` apart.
static void ragged_epilogue(const Job *job, const float *sums, long width, long row, long rows,
                            long column, long count) {
    for (long i = 0; i < rows; i++)
        for (long j = 0; j < count; j += TILE_COLUMNS)
            epilogue(job, (const Line *)(sums + i * width + j), 1, row + i, column + j, count - j);
}
