//! Puts [`field`] in place of the functions of `blst` that `blst.h` names.
//!
//! Each is also given the modulus, of which `blst` has only one of this size. An output may be an input too.

#![expect(unsafe_code, reason = "C calls these by name, with pointers to whole numbers")]

use crate::field::{self, Fp, Fp2};

#[unsafe(no_mangle)]
unsafe extern "C" fn add_mod_384(out: *mut Fp, a: *const Fp, b: *const Fp, _: *const Fp) {
    unsafe { out.write_unaligned(field::add(a.read_unaligned(), b.read_unaligned())) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sub_mod_384(out: *mut Fp, a: *const Fp, b: *const Fp, _: *const Fp) {
    unsafe { out.write_unaligned(field::sub(a.read_unaligned(), b.read_unaligned())) }
}

#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn mul_mont_384(out: *mut Fp, a: *const Fp, b: *const Fp, _: *const Fp, _: u32) {
    unsafe { out.write_unaligned(field::mul(a.read_unaligned(), b.read_unaligned())) }
}

#[unsafe(no_mangle)]
#[inline(never)]
unsafe extern "C" fn sqr_mont_384(out: *mut Fp, a: *const Fp, _: *const Fp, _: u32) {
    unsafe { out.write_unaligned(field::square(a.read_unaligned())) }
}

/// Squares `a` so many times, and multiplies that by `b`.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqr_n_mul_mont_383(
    out: *mut Fp,
    mut a: *const Fp,
    times: usize,
    modulus: *const Fp,
    inverse: u32,
    b: *const Fp,
) {
    for _ in 0..times {
        unsafe { sqr_mont_384(out, a, modulus, inverse) };
        a = out;
    }
    unsafe { mul_mont_384(out, a, b, modulus, inverse) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mul_mont_384x(
    out: *mut Fp2,
    a: *const Fp2,
    b: *const Fp2,
    _: *const Fp,
    _: u32,
) {
    unsafe { out.write_unaligned(field::mul2(a.read_unaligned(), b.read_unaligned())) }
}
