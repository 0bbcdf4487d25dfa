// The Python module.
#include <Python.h>
#include <string.h>

#include "wait.h"

// An "O&" converter. The caller's reference keeps the array's memory alive during the call.
typedef struct { Word *at; Py_ssize_t count; } Words;

static int to_words(PyObject *object, void *result) {
    Py_buffer view;
    if (PyObject_GetBuffer(object, &view, PyBUF_WRITABLE | PyBUF_C_CONTIGUOUS)) return 0;
    int good = view.itemsize == 4 && (uintptr_t)view.buf % 4 == 0;
    *(Words *)result = (Words){view.buf, view.len / 4};
    PyBuffer_Release(&view);
    if (!good) PyErr_SetString(PyExc_ValueError, "words must be an aligned array of uint32");
    return good;
}

// Parses (words, index, ...) and returns that word, or NULL with an exception set.
static Word *word_of(PyObject *args, const char *format, void *a, void *b, void *c) {
    Words words;
    Py_ssize_t index;
    if (!PyArg_ParseTuple(args, format, to_words, &words, &index, a, b, c)) return NULL;
    if (0 <= index && index < words.count) return words.at + index;
    PyErr_Format(PyExc_IndexError, "word %zd is outside an array of %zd", index, words.count);
    return NULL;
}

static PyObject *word_load(PyObject *module, PyObject *args) {
    Word *word = word_of(args, "O&n", NULL, NULL, NULL);
    return word ? PyLong_FromUnsignedLong(atomic_load(word)) : NULL;
}

static PyObject *word_store(PyObject *module, PyObject *args) {
    uint32_t value;
    Word *word = word_of(args, "O&nI", &value, NULL, NULL);
    if (!word) return NULL;
    atomic_store(word, value);
    Py_RETURN_NONE;
}

static PyObject *word_add(PyObject *module, PyObject *args) {
    uint32_t amount;
    Word *word = word_of(args, "O&nI", &amount, NULL, NULL);
    return word ? PyLong_FromUnsignedLong(atomic_fetch_add(word, amount) + amount) : NULL;
}

static PyObject *word_wake(PyObject *module, PyObject *args) {
    Word *word = word_of(args, "O&n", NULL, NULL, NULL);
    if (!word) return NULL;
    wake_all(word);
    Py_RETURN_NONE;
}

static PyObject *word_wait(PyObject *module, PyObject *args) {
    uint32_t old;
    long spins;
    double seconds;
    Word *word = word_of(args, "O&nIld", &old, &spins, &seconds);
    if (!word) return NULL;
    Py_BEGIN_ALLOW_THREADS
    if (!spin(word, old, spins)) sleep_on(word, old, seconds);
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLong(atomic_load(word));
}

static PyMethodDef functions[] = {
    {"load", word_load, METH_VARARGS, "load(words, index): the word."},
    {"store", word_store, METH_VARARGS, "store(words, index, value)"},
    {"add", word_add, METH_VARARGS, "add(words, index, amount): the new value, wrapped."},
    {"wake", word_wake, METH_VARARGS, "wake(words, index): wakes all who sleep on the word."},
    {"wait", word_wait, METH_VARARGS,
     "wait(words, index, old, spins, timeout): spins, then sleeps, while the word is `old`. "
     "Returns the word, which may still be `old`."},
    {NULL},
};

PyMODINIT_FUNC PyInit__native(void) {
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, functions};
    return PyModule_Create(&module);
}
