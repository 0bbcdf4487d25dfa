// Integer sums as a byte each. The byte ESCAPE stands for the next of a second stream, of int32s.
#pragma once
#include "differences.h"

enum { ESCAPE = -128, INTEGER_GROUP = 64 }; // a group without escapes takes only vector loops

// Returns the number of escapes, which has room for `count`.
static long pack_integers(const int32_t *restrict values, long count, int8_t *restrict codes,
                          int32_t *restrict escapes) {
    long escaped = 0;
    for (long first = 0; first < count; first += INTEGER_GROUP) {
        const long end = first + INTEGER_GROUP < count ? first + INTEGER_GROUP : count;
        uint32_t spread = 0;
        __builtin_prefetch(values + first + 16 * INTEGER_GROUP);
        for (long i = first; i < end; i++) {
            codes[i] = values[i];
            spread |= ((uint32_t)values[i] + 127) | ((uint32_t)values[i] + 128);
        }
        for (long i = first; spread > 255 && i < end; i++) {
            const int large = (uint32_t)values[i] + 127 > 254;
            codes[i] = large ? ESCAPE : codes[i];
            escapes[escaped] = values[i];
            escaped += large;
        }
    }
    return escaped;
}

// Returns the number of escapes that it used, or -1 if the codes need more than `most`.
static long add_integers(uint32_t *restrict sums, long count, const int8_t *restrict codes,
                         const char *restrict escapes, long most) {
    long used = 0;
    for (long i = 0; i < count; i++) sums[i] += codes[i];
    for (const int8_t *at = codes; (at = memchr(at, ESCAPE, codes + count - at)); at++) {
        uint32_t value;
        if (used == most) return -1;
        memcpy(&value, escapes + 4 * used++, 4);
        sums[at - codes] += value - ESCAPE;
    }
    return used;
}

static PyObject *integers_pack(PyObject *module, PyObject *args) {
    Py_buffer v[3];
    if (!PyArg_ParseTuple(args, "y*w*w*", v, v + 1, v + 2)) return NULL;
    long count = v[1].len, escapes = -1;
    PyThreadState *state = PyEval_SaveThread();
    if (v[0].len == 4 * count && v[2].len >= 4 * count)
        escapes = pack_integers(v[0].buf, count, v[1].buf, v[2].buf);
    PyEval_RestoreThread(state);
    return finish_differences(v, 3, escapes);
}

static PyObject *integers_add(PyObject *module, PyObject *args) {
    Py_buffer v[3];
    if (!PyArg_ParseTuple(args, "w*y*y*", v, v + 1, v + 2)) return NULL;
    long count = v[1].len, escapes = -1;
    PyThreadState *state = PyEval_SaveThread();
    if (v[0].len == 4 * count) escapes = add_integers(v[0].buf, count, v[1].buf, v[2].buf, v[2].len / 4);
    PyEval_RestoreThread(state);
    return finish_differences(v, 3, 4 * escapes == v[2].len ? escapes : -1);
}
