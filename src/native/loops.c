// Every loop, compiled once for each instruction set. The build defines ISA_<name> and LOOPS.
#include "attention.h"
#include "matmul.h"
#include "rounding.h"
#include "rows.h"

#define X(name, ...) name,
const Loop LOOPS[KERNEL_COUNT] = {KERNELS(X)};
