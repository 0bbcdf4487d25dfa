// Floats of 2 or 4 bytes, split into what a Huffman coder can shorten and what it can't.
//
// Each exponent becomes a 4-bit code: how far it is below the largest in its group. The `side`
// stream has that largest one, and then those that were too far below. The `rest` of a group is a
// byte of sign and mantissa for each value, and then float32's low halves. `codes` holds whole groups.
#pragma once
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { FLOAT_GROUP = 256, HALF_GROUP = FLOAT_GROUP / 2, TOO_FAR = 15 };

// Whole groups of bfloat16 get a copy of their own, whose loops have a fixed length.
#define FOR_CONSTANTS static inline __attribute__((always_inline))

static inline long float_groups(long count) { return (count + FLOAT_GROUP - 1) / FLOAT_GROUP; }

// `rest` may begin anywhere up to `values`. Returns the bytes that it wrote to `side`.
FOR_CONSTANTS int split_group(const char *values, int n, int width, char *rest,
                              uint8_t *restrict codes, uint8_t *restrict side) {
    uint16_t top[FLOAT_GROUP], low[FLOAT_GROUP];
    uint8_t exponent[FLOAT_GROUP], below[FLOAT_GROUP], mantissa[FLOAT_GROUP], largest = 0, farthest = 0;
    if (width == 2) memcpy(top, values, 2 * n);
    for (int i = 0; width == 4 && i < n; i++) {
        uint32_t word;
        memcpy(&word, values + 4 * i, 4);
        top[i] = word >> 16;
        low[i] = word;
    }
    for (int i = 0; i < n; i++) {
        exponent[i] = top[i] >> 7;
        mantissa[i] = (top[i] >> 8 & 128) | (top[i] & 127);
    }
    for (int i = 0; i < n; i++) largest = exponent[i] > largest ? exponent[i] : largest;
    for (int i = 0; i < n; i++) {
        const uint8_t distance = largest - exponent[i];
        below[i] = distance < TOO_FAR ? distance : TOO_FAR;
        farthest = below[i] > farthest ? below[i] : farthest;
    }
    memset(below + n, 0, FLOAT_GROUP - n);
    for (int i = 0; i < HALF_GROUP; i++) codes[i] = below[i] | below[HALF_GROUP + i] << 4;
    memcpy(rest, mantissa, n);
    if (width == 4) memcpy(rest + n, low, 2 * n);

    int used = 0;
    side[used++] = largest;
    if (farthest == TOO_FAR)
        for (const uint8_t *at = below; (at = memchr(at, TOO_FAR, below + n - at)); at++)
            side[used++] = exponent[at - below];
    return used;
}

// Returns the bytes that it used of `side`, or -1 if it needs more than `most`.
FOR_CONSTANTS int join_group(char *restrict values, int n, int width, const uint8_t *restrict rest,
                             const uint8_t *restrict codes, const uint8_t *restrict side, long most) {
    uint8_t exponent[FLOAT_GROUP], below[FLOAT_GROUP];
    uint16_t top[FLOAT_GROUP];
    if (most < 1) return -1;
    int used = 0;
    const uint8_t largest = side[used++];
    for (int i = 0; i < HALF_GROUP; i++) {
        below[i] = codes[i] & 15;
        below[HALF_GROUP + i] = codes[i] >> 4;
    }
    for (int i = 0; i < n; i++) exponent[i] = largest - below[i];
    for (const uint8_t *at = below; (at = memchr(at, TOO_FAR, below + n - at)); at++) {
        if (used == most) return -1;
        exponent[at - below] = side[used++];
    }
    for (int i = 0; i < n; i++) top[i] = (rest[i] & 128) << 8 | exponent[i] << 7 | (rest[i] & 127);
    if (width == 2) memcpy(values, top, 2 * n);
    for (int i = 0; width == 4 && i < n; i++) {
        uint16_t low;
        memcpy(&low, rest + n + 2 * i, 2);
        const uint32_t word = (uint32_t)top[i] << 16 | low;
        memcpy(values + 4 * i, &word, 4);
    }
    return used;
}

// The rest is written over the start of the values. `side` has room for `count` and the groups.
static long split_exponents(char *values, long count, int width, uint8_t *codes, uint8_t *side) {
    long used = 0;
    for (long first = 0; first < count; first += FLOAT_GROUP) {
        const int n = count - first < FLOAT_GROUP ? count - first : FLOAT_GROUP;
        for (int line = 0; line < FLOAT_GROUP * width; line += 64)
            __builtin_prefetch(values + (first + 4 * FLOAT_GROUP) * width + line);
        char *group = values + first * width, *rest = values + first * (width - 1);
        if (n == FLOAT_GROUP && width == 2)
            used += split_group(group, FLOAT_GROUP, 2, rest, codes + first / 2, side + used);
        else
            used += split_group(group, n, width, rest, codes + first / 2, side + used);
    }
    return used;
}

static long join_exponents(char *values, long count, int width, const uint8_t *rest, const uint8_t *codes,
                           const uint8_t *side, long most) {
    long used = 0;
    for (long first = 0; first < count; first += FLOAT_GROUP) {
        const int n = count - first < FLOAT_GROUP ? count - first : FLOAT_GROUP;
        char *group = values + first * width;
        const uint8_t *own = rest + first * (width - 1), *coded = codes + first / 2;
        const int more = n == FLOAT_GROUP && width == 2
                             ? join_group(group, FLOAT_GROUP, 2, own, coded, side + used, most - used)
                             : join_group(group, n, width, own, coded, side + used, most - used);
        if (more < 0) return -1;
        used += more;
    }
    return used;
}

// The number of values, or -1 if `codes` aren't for that many.
static long coded_floats(const Py_buffer *values, int width, const Py_buffer *codes) {
    if ((width != 2 && width != 4) || values->len % width) return -1;
    return codes->len == float_groups(values->len / width) * HALF_GROUP ? values->len / width : -1;
}

static PyObject *finish_exponents(Py_buffer *views, int count, long used) {
    while (count--) PyBuffer_Release(&views[count]);
    if (used >= 0) return PyLong_FromLong(used);
    return PyErr_Format(PyExc_ValueError, "the codes and escapes don't fit these words");
}

static PyObject *exponents_split(PyObject *module, PyObject *args) {
    Py_buffer v[3];
    int width;
    if (!PyArg_ParseTuple(args, "w*iw*w*", v, &width, v + 1, v + 2)) return NULL;
    long count = coded_floats(v, width, v + 1), used = -1;
    PyThreadState *state = PyEval_SaveThread();
    if (count >= 0 && v[2].len >= count + float_groups(count))
        used = split_exponents(v[0].buf, count, width, v[1].buf, v[2].buf);
    PyEval_RestoreThread(state);
    return finish_exponents(v, 3, used);
}

static PyObject *exponents_join(PyObject *module, PyObject *args) {
    Py_buffer v[4];
    int width;
    if (!PyArg_ParseTuple(args, "w*iy*y*y*", v, &width, v + 1, v + 2, v + 3)) return NULL;
    long count = coded_floats(v, width, v + 2), used = -1;
    PyThreadState *state = PyEval_SaveThread();
    if (count >= 0 && v[1].len == count * (width - 1))
        used = join_exponents(v[0].buf, count, width, v[1].buf, v[2].buf, v[3].buf, v[3].len);
    PyEval_RestoreThread(state);
    return finish_exponents(v, 4, used);
}
