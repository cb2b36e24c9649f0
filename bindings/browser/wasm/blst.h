// Comes before blst's source, so that the linker prefers the functions of blst.rs to its own.
#pragma weak add_mod_384
#pragma weak sub_mod_384
#pragma weak mul_mont_384
#pragma weak sqr_mont_384
#pragma weak sqr_n_mul_mont_383
#pragma weak mul_mont_384x
