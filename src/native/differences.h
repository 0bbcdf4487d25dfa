// The difference between two versions of some 16-bit words, as a 4-bit code for each word.
//
// Codes 1 to 15 stand for differences of -7 to 7. Code 0 is an escape: the rest of that word's
// difference is in two more streams, of low and of high bytes. `codes` holds whole groups.
#pragma once
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { CODE_GROUP = 64, UNCHANGED = 8, BIAS = 128 }; // the bias leaves most high bytes zero

static inline long code_bytes(long count) { return (count + CODE_GROUP - 1) / CODE_GROUP * (CODE_GROUP / 2); }

// A bit for each escape in a group, so that the loop over them mispredicts once a group.
static inline uint64_t escapes_in(const uint8_t *group) {
    uint64_t found = 0;
    for (int part = 0; part < 4; part++) {
        uint64_t x;
        memcpy(&x, group + 8 * part, 8);
        x |= x >> 2;
        found |= (~(x | x >> 1) & 0x1111111111111111) << part;
    }
    return found;
}

static inline int word_of_escape(uint64_t found) {
    const int bit = __builtin_ctzll(found);
    return bit % 4 * 16 + bit / 4;
}

static inline uint8_t code_of(uint16_t old, uint16_t new) {
    const uint16_t code = new - old + UNCHANGED;
    return code < 16 ? code : 0;
}

// Returns the number of escapes. `low` and `high` have room for `count`.
static long pack_differences(const uint16_t *restrict old, const uint16_t *restrict new, long count,
                             uint8_t *restrict codes, uint8_t *restrict low,
                             uint8_t *restrict high) {
    long escapes = 0;
    for (long i = 0; i < count / 2; i++)
        codes[i] = code_of(old[2 * i], new[2 * i]) | code_of(old[2 * i + 1], new[2 * i + 1]) << 4;
    memset(codes + count / 2, UNCHANGED * 17, code_bytes(count) - count / 2);
    if (count % 2) codes[count / 2] = code_of(old[count - 1], new[count - 1]) | UNCHANGED << 4;
    for (long first = 0; first < count; first += CODE_GROUP)
        for (uint64_t found = escapes_in(codes + first / 2); found; found &= found - 1) {
            const long i = first + word_of_escape(found);
            const uint16_t rest = new[i] - old[i] + UNCHANGED + BIAS;
            low[escapes] = rest;
            high[escapes++] = rest >> 8;
        }
    return escapes;
}

// Returns the number of escapes that it used, or -1 if the codes don't fit `count` or `most`.
static long add_differences(uint16_t *restrict words, long count, const uint8_t *restrict codes,
                            const uint8_t *restrict low, const uint8_t *restrict high, long most) {
    long escapes = 0;
    for (long i = 0; i < count / 2; i++) {
        words[2 * i] += (codes[i] & 15) - UNCHANGED;
        words[2 * i + 1] += (codes[i] >> 4) - UNCHANGED;
    }
    if (count % 2) words[count - 1] += (codes[count / 2] & 15) - UNCHANGED;
    for (long first = 0; first < count; first += CODE_GROUP)
        for (uint64_t found = escapes_in(codes + first / 2); found; found &= found - 1) {
            const long i = first + word_of_escape(found);
            if (i >= count || escapes == most) return -1;
            words[i] += (low[escapes] | high[escapes] << 8) - BIAS;
            escapes++;
        }
    return escapes;
}

static PyObject *finish_differences(Py_buffer *views, int count, long escapes) {
    while (count--) PyBuffer_Release(&views[count]);
    if (escapes >= 0) return PyLong_FromLong(escapes);
    return PyErr_Format(PyExc_ValueError, "the codes and escapes don't fit these words");
}

static PyObject *differences_pack(PyObject *module, PyObject *args) {
    Py_buffer v[5];
    if (!PyArg_ParseTuple(args, "y*y*w*w*w*", v, v + 1, v + 2, v + 3, v + 4)) return NULL;
    long count = v[0].len / 2, escapes = -1;
    PyThreadState *state = PyEval_SaveThread();
    if (v[1].len == v[0].len && v[2].len == code_bytes(count) && v[3].len >= count &&
        v[4].len >= count)
        escapes = pack_differences(v[0].buf, v[1].buf, count, v[2].buf, v[3].buf, v[4].buf);
    PyEval_RestoreThread(state);
    return finish_differences(v, 5, escapes);
}

static PyObject *differences_add(PyObject *module, PyObject *args) {
    Py_buffer v[4];
    if (!PyArg_ParseTuple(args, "w*y*y*y*", v, v + 1, v + 2, v + 3)) return NULL;
    long count = v[0].len / 2, escapes = -1;
    PyThreadState *state = PyEval_SaveThread();
    if (v[1].len == code_bytes(count) && v[2].len == v[3].len)
        escapes = add_differences(v[0].buf, count, v[1].buf, v[2].buf, v[3].buf, v[2].len);
    PyEval_RestoreThread(state);
    return finish_differences(v, 4, escapes);
}
