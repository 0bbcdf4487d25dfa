// The design that lost: a bitmap of the weights that changed, a nibble for each of those, and
// 16 bits for each difference beyond a nibble. Build: cc -O3 -march=native -shared -fPIC
#include <stdint.h>
#include <string.h>

// `count` is a multiple of 64. Returns the bytes that the three streams take.
long pack(const uint16_t *old, const uint16_t *new, long count, uint64_t *changed, uint8_t *nibbles,
          uint16_t *wide) {
    long used = 0, wides = 0;
    memset(nibbles, 0, count / 2);
    for (long i = 0; i < count; i++) {
        if (i % 64 == 0) changed[i / 64] = 0;
        int16_t difference = new[i] - old[i];
        if (!difference) continue;
        changed[i / 64] |= 1ull << i % 64;
        if (difference < -8 || difference > 7) wide[wides++] = difference;
        else nibbles[used / 2] |= (difference & 15) << used % 2 * 4;
        used++;
    }
    return count / 8 + (used + 1) / 2 + 2 * wides;
}

void unpack(uint16_t *weights, long count, const uint64_t *changed, const uint8_t *nibbles,
            const uint16_t *wide) {
    long used = 0;
    for (long word = 0; word < count / 64; word++)
        for (uint64_t bits = changed[word]; bits; bits &= bits - 1, used++) {
            int difference = (int8_t)(nibbles[used / 2] >> used % 2 * 4 << 4) >> 4;
            weights[64 * word + __builtin_ctzll(bits)] += difference ? difference : *wide++;
        }
}
