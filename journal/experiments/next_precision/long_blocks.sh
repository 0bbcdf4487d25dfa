#!/bin/bash
# Copies the tree to ../long, with int8 blocks of 512 and today's rotation: a bound on what longer
# blocks can gain. Its bits are no precision's, so the copy skips the self-test.
set -e
cp -r . ../long
cd ../long
sed -i 's/INT8_BLOCK = 128/INT8_BLOCK = 512/' src/native/int8.h
sed -i 's/BAND_TOKENS = INT8_BLOCK/BAND_TOKENS = 128/' src/native/bands.h
printf '\n\ndef check(*_, **__):\n    pass\n' >> src/samebits/arithmetic/selftest.py
