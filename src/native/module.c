// The Python module: binding a kernel to its arrays, the choice of instruction set, and waiting.
#include "check.h"
#include "exponents.h"
#include "lost_pages.h"
#include "processor.h"
#include "thread_pool.h"

enum { MAX_ARRAYS = 4100 }; // a thread copies their descriptions to its stack

#define X(name, arrays, ints, reals, split) {#name, arrays, split, ints, reals},
typedef struct {
    const char *name, *arrays, *split;
    int ints, reals;
} Kernel;
static const Kernel kernels[] = {KERNELS(X)};

#define REFUSE(...) PyErr_Format(PyExc_ValueError, __VA_ARGS__)

// Indices into `usable`: the process's instruction set, and any that this thread uses instead.
static _Atomic int chosen;
static _Thread_local int preferred = -1;

static const Loop *loops(void) { return usable[preferred < 0 ? chosen : preferred].loops; }

static PyObject *instruction_sets(PyObject *module, PyObject *unused) {
    PyObject *names = PyTuple_New(usable_count);
    for (int i = 0; names && i < usable_count; i++)
        PyTuple_SetItem(names, i, PyUnicode_FromString(usable[i].name));
    return names;
}

static PyObject *signature(PyObject *module, PyObject *args) {
    const char *name;
    if (!PyArg_ParseTuple(args, "s", &name)) return NULL;
    for (const Kernel *each = kernels; each < kernels + KERNEL_COUNT; each++)
        if (!strcmp(each->name, name)) return Py_BuildValue("ss", each->arrays, each->split);
    return REFUSE("no such kernel");
}

static PyObject *configure(PyObject *module, PyObject *args) {
    int isa, threads;
    if (!PyArg_ParseTuple(args, "ii", &isa, &threads)) return NULL;
    if (isa < 0 || isa >= usable_count || threads < 1) return REFUSE("out of range");
    chosen = isa;
    pool.threads = threads;
    wake_all(&pool.threads);
    Py_RETURN_NONE;
}

static PyObject *prefer(PyObject *module, PyObject *args) {
    int isa;
    if (!PyArg_ParseTuple(args, "i", &isa)) return NULL;
    if (isa >= usable_count) return REFUSE("out of range");
    preferred = isa;
    Py_RETURN_NONE;
}

static PyObject *serve_jobs(PyObject *module, PyObject *args) {
    uint32_t thread;
    if (!PyArg_ParseTuple(args, "I", &thread)) return NULL;
    PyEval_SaveThread();
    serve(thread);
    return NULL;
}

static PyObject *board_bytes(PyObject *module, PyObject *args) {
    long ranks;
    if (!PyArg_ParseTuple(args, "l", &ranks)) return NULL;
    return PyLong_FromLong(sizeof(Board) + ranks * sizeof(Work));
}

// Both buffers are held for as long as the process lives.
static PyObject *join_board(PyObject *module, PyObject *args) {
    Py_buffer board, ranges;
    long rank;
    if (!PyArg_ParseTuple(args, "w*y*l", &board, &ranges, &rank)) return NULL;
    const long ranks = (board.len - (long)sizeof(Board)) / (long)sizeof(Work);
    if (rank < 0 || rank >= ranks || (uintptr_t)board.buf % 64) {
        PyBuffer_Release(&board);
        PyBuffer_Release(&ranges);
        return REFUSE("no such rank on this board");
    }
    host.rank = rank;
    host.ranks = ranks;
    host.range = ranges.buf;
    host.ranges = ranges.len / sizeof *host.range;
    host.board = board.buf;
    pool.work = &host.board->work[rank];
    joined = 1;
    Py_RETURN_NONE;
}

static PyObject *helped(PyObject *module, PyObject *unused) {
    return PyFloat_FromDouble(host.helped);
}

// A job, and the buffers that it keeps alive.
typedef struct {
    Job job;
    int kernel;
    long elements;
    Py_buffer views[];
} Bound;

static void release(PyObject *capsule) {
    Bound *bound = PyCapsule_GetPointer(capsule, NULL);
    for (int i = 0; i < bound->job.arrays; i++) PyBuffer_Release(&bound->views[i]);
    free(bound);
}

static PyObject *call(PyObject *capsule, PyObject *unused) {
    Bound *bound = PyCapsule_GetPointer(capsule, NULL);
    const char *problem = check_values(bound->kernel, &bound->job);
    if (problem) return REFUSE("%s: %s", kernels[bound->kernel].name, problem);
    if (bound->views[0].len == 0) Py_RETURN_NONE;
    Loop loop = loops()[bound->kernel];
    PyThreadState *state = PyEval_SaveThread();
    int failed = run(loop, &bound->job, kernels[bound->kernel].split, bound->elements);
    PyEval_RestoreThread(state);
    return failed ? PyErr_NoMemory() : Py_NewRef(Py_None);
}

// Walks the kernel's signature beside the arrays. Returns 0, or -1 with an exception set.
static int bind_arrays(Bound *bound, PyObject *arrays) {
    Job *job = &bound->job;
    const char *rule = kernels[bound->kernel].arrays, *repeat = NULL;
    long sizes[128];
    memset(sizes, -1, sizeof sizes);
    int i = 0;
    for (; i < job->arrays && (*rule || repeat); i++) {
        if (*rule == '*') {
            rule += 2;
            repeat = rule;
        }
        if (!*rule) { // the next repetition, with its own small letters
            rule = repeat;
            memset(sizes + 'a', -1, 26 * sizeof *sizes);
        }
        PyObject *array = PyTuple_GetItem(arrays, i);
        if (array != Py_None || !memchr(rule, '?', strcspn(rule, ":"))) {
            Py_buffer *view = &bound->views[i];
            if (PyObject_GetBuffer(array, view, PyBUF_RECORDS_RO)) return -1;
            const char *problem = fit(&job->array[i], view, rule, sizes);
            if (problem) {
                REFUSE("array %d %s", i, problem);
                return -1;
            }
            bound->elements += view->len / view->itemsize;
        }
        rule += strcspn(rule, " ");
        if (*rule == ' ') rule++;
    }
    if (*rule || i < job->arrays) {
        REFUSE("wrong number of arrays");
        return -1;
    }
    memcpy(job->size, sizes + 'A', sizeof job->size);
    return 0;
}

static PyObject *bind_kernel(PyObject *module, PyObject *args) {
    static PyMethodDef runs = {"call", call, METH_NOARGS, "Runs the bound kernel."};
    const char *name;
    PyObject *arrays, *ints, *reals, *result = NULL;
    PyTypeObject *tuple = &PyTuple_Type;
    if (!PyArg_ParseTuple(args, "sO!O!O!", &name, tuple, &arrays, tuple, &ints, tuple, &reals))
        return NULL;
    int kernel = 0;
    while (kernel < KERNEL_COUNT && strcmp(kernels[kernel].name, name)) kernel++;
    long count = PyTuple_Size(arrays), int_count = PyTuple_Size(ints);
    if (kernel == KERNEL_COUNT || int_count < kernels[kernel].ints) return REFUSE("no such kernel");
    if (PyTuple_Size(reals) != kernels[kernel].reals) return REFUSE("wrong number of reals");
    if (count > MAX_ARRAYS) return REFUSE("over %d arrays", MAX_ARRAYS);

    size_t bytes = count * (sizeof(Py_buffer) + sizeof(Array)) + int_count * sizeof(long);
    Bound *bound = calloc(1, sizeof(Bound) + bytes);
    PyObject *capsule = bound ? PyCapsule_New(bound, NULL, release) : PyErr_NoMemory();
    if (!capsule) {
        free(bound);
        return NULL;
    }
    Job *job = &bound->job;
    bound->kernel = kernel;
    job->arrays = count;
    job->ints = int_count;
    job->array = (Array *)(bound->views + count);
    job->integer = (long *)(job->array + count);
    for (long i = 0; i < int_count && !PyErr_Occurred(); i++) {
        job->integer[i] = PyLong_AsLong(PyTuple_GetItem(ints, i));
        if (job->integer[i] != (int32_t)job->integer[i]) REFUSE("an integer is over 32 bits");
    }
    for (int i = 0; i < kernels[kernel].reals && !PyErr_Occurred(); i++)
        job->real[i] = PyFloat_AsDouble(PyTuple_GetItem(reals, i));
    if (!PyErr_Occurred() && !bind_arrays(bound, arrays)) result = PyCFunction_New(&runs, capsule);
    Py_DECREF(capsule);
    return result;
}

// Runs one of job.h's CODERS, and returns its count.
static PyObject *run_coder(PyObject *args, const char *format, int loop) {
    Py_buffer v[5];
    Array arrays[5] = {0};
    if (!PyArg_ParseTuple(args, format, v, v + 1, v + 2, v + 3, v + 4)) return NULL;
    const Job job = {.arrays = strlen(format) / 2, .array = arrays};
    for (int i = 0; i < job.arrays; i++) arrays[i] = (Array){v[i].buf, .size = {v[i].len}};
    PyThreadState *state = PyEval_SaveThread();
    const int count = v[0].len < 1 << 30 ? loops()[loop](&job) : -1;
    PyEval_RestoreThread(state);
    for (int i = 0; i < job.arrays; i++) PyBuffer_Release(v + i);
    return count < 0 ? REFUSE("the bytes don't fit these values") : PyLong_FromLong(count);
}

#undef X
#define X(name, format)                                                                            \
    static PyObject *name(PyObject *module, PyObject *args) {                                      \
        return run_coder(args, format, LOOP_##name);                                               \
    }
CODERS(X)

// Parses (words, index, ...) and returns that word, or NULL with an exception set. The caller's
// reference keeps the array's memory alive during the call.
static Word *word_of(PyObject *args, const char *format, void *a, void *b, void *c) {
    PyObject *words;
    Py_ssize_t index;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, format, &words, &index, a, b, c)) return NULL;
    if (PyObject_GetBuffer(words, &view, PyBUF_WRITABLE | PyBUF_C_CONTIGUOUS)) return NULL;
    Word *at = view.buf;
    const Py_ssize_t count = view.len / 4;
    const int good = view.itemsize == 4 && (uintptr_t)at % 4 == 0;
    PyBuffer_Release(&view);
    if (good && 0 <= index && index < count) return at + index;
    if (!good) REFUSE("words must be an aligned array of uint32");
    else PyErr_Format(PyExc_IndexError, "word %zd is outside an array of %zd", index, count);
    return NULL;
}

static PyObject *word_load(PyObject *module, PyObject *args) {
    Word *word = word_of(args, "On", NULL, NULL, NULL);
    return word ? PyLong_FromUnsignedLong(atomic_load(word)) : NULL;
}

static PyObject *word_store(PyObject *module, PyObject *args) {
    uint32_t value;
    Word *word = word_of(args, "OnI", &value, NULL, NULL);
    if (word) atomic_store(word, value);
    return word ? Py_NewRef(Py_None) : NULL;
}

static PyObject *word_add(PyObject *module, PyObject *args) {
    uint32_t amount;
    Word *word = word_of(args, "OnI", &amount, NULL, NULL);
    return word ? PyLong_FromUnsignedLong(atomic_fetch_add(word, amount) + amount) : NULL;
}

static PyObject *word_wake(PyObject *module, PyObject *args) {
    Word *word = word_of(args, "On", NULL, NULL, NULL);
    if (word) wake_all(word);
    return word ? Py_NewRef(Py_None) : NULL;
}

static PyObject *word_wait(PyObject *module, PyObject *args) {
    uint32_t old;
    long spins;
    double seconds;
    Word *word = word_of(args, "OnIld", &old, &spins, &seconds);
    if (!word) return NULL;
    PyThreadState *state = PyEval_SaveThread();
    if (joined) help_while(word, old, spins, seconds);
    else if (!spin(word, old, spins)) sleep_on(word, old, seconds);
    PyEval_RestoreThread(state);
    return PyLong_FromUnsignedLong(atomic_load(word));
}

static PyObject *guard_files(PyObject *module, PyObject *args) {
    Py_buffer table; // never released, since the handler reads it
    if (!PyArg_ParseTuple(args, "w*", &table)) return NULL;
    return guard_mappings(table.buf) ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static PyMethodDef functions[] = {
    {"bind", bind_kernel, METH_VARARGS, "bind(name, arrays, integers, reals): a kernel's call."},
    {"instruction_sets", instruction_sets, METH_NOARGS, "Those that this processor has."},
    {"signature", signature, METH_VARARGS, "signature(name): its arrays and split axes in job.h."},
    {"configure", configure, METH_VARARGS, "configure(index of an instruction set, threads)"},
    {"prefer", prefer, METH_VARARGS, "prefer(index of this thread's own instruction set, or -1)"},
    {"serve", serve_jobs, METH_VARARGS, "serve(thread): runs parts of jobs, and never returns."},
    {"board_bytes", board_bytes, METH_VARARGS, "board_bytes(ranks)"},
    {"join_board", join_board, METH_VARARGS,
     "join_board(board, ranges of shared addresses, rank): from now on this thread offers its "
     "large jobs to the other ranks, and takes theirs while it waits."},
    {"helped", helped, METH_NOARGS, "The seconds that this process has spent on others' jobs."},
    {"load", word_load, METH_VARARGS, "load(words, index): the word."},
    {"store", word_store, METH_VARARGS, "store(words, index, value)"},
    {"add", word_add, METH_VARARGS, "add(words, index, amount): the new value, wrapped."},
    {"wake", word_wake, METH_VARARGS, "wake(words, index): wakes all who sleep on the word."},
    {"wait", word_wait, METH_VARARGS,
     "wait(words, index, old, spins, timeout): spins, then sleeps, while the word is `old`. "
     "Returns the word, which may still be `old`."},
    {"guard_mappings", guard_files, METH_VARARGS, "guard_mappings(table): see lost_pages.h."},
    {"pack_differences", pack_differences, METH_VARARGS,
     "pack_differences(old, new, codes, low, high): the number of escapes."},
    {"add_differences", add_differences, METH_VARARGS,
     "add_differences(old, new, codes, low, high): the number of escapes used."},
    {"split_exponents", exponents_split, METH_VARARGS,
     "split_exponents(values, width, codes, side): the bytes written to side."},
    {"join_exponents", exponents_join, METH_VARARGS,
     "join_exponents(values, width, rest, codes, side): the bytes used of side."},
    {"encode_integers", encode_integers, METH_VARARGS,
     "encode_integers(values, room): the number of bytes written."},
    {"add_integers", add_integers, METH_VARARGS, "add_integers(sums, bytes): the number read."},
    {"weigh_rows", weigh_rows, METH_VARARGS, "weigh_rows(values, weights of columns, sums)"},
    {NULL},
};

PyMODINIT_FUNC PyInit__native(void) {
    static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", NULL, -1, functions};
    if (!usable_count) {
        find_instruction_sets();
        if (pthread_key_create(&scratch_key, free) || pthread_atfork(NULL, NULL, forget_pool))
            return PyErr_NoMemory();
    }
    return PyModule_Create(&module);
}
