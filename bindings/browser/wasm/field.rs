//! Arithmetic in the field of BLS12-381, which is nearly all of a page's work (journal 1880).
//!
//! WebAssembly has no wide product and no carry flag, so `blst` spends most of its time there on carries. A product
//! here is cut into *digits* of 28 bits, whose products add up in 64 bits with no carry until the end.
//! Numbers come and go as `blst` keeps them: under the modulus, and multiplied by 2³⁸⁴.

pub type Fp = [u64; 6];
/// The real part, and the imaginary.
pub type Fp2 = [Fp; 2];
type Digits = [i64; 14];
/// The sums of the products of digits, by weight. None gets past 2⁶².
type Columns = [i64; 28];

const MODULUS: Fp = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];
const BITS: usize = 28;
const MASK: i64 = (1 << BITS) - 1;
/// Times the modulus, this is −1 in the lowest digit.
const MINUS_INVERSE: i64 = 0xffc_fffd;
/// A reduction divides by 2³⁹², so the factors are first shifted by so many bits between them.
const SPARE_BITS: usize = 8;

/// A loop over the digits or the words that is always unrolled, so that every array stays in registers.
macro_rules! each {
    (digit $index:ident, $body:expr) => { each!($index, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13) };
    (word $index:ident, $body:expr) => { each!($index, $body, 0 1 2 3 4 5) };
    ($index:ident, $body:expr, $($value:literal)+) => {{ $({ let $index: usize = $value; $body; })+ }};
}

#[inline(always)]
const fn digits(number: Fp, shift: usize) -> Digits {
    let [a, b, c, d, e, f] = number;
    let (words, mut digits) = ([0, a, b, c, d, e, f, 0], [0; 14]);
    each!(digit at, {
        let start = 64 + at * BITS - shift;
        let (word, bit) = (start / 64, start % 64);
        digits[at] = (words[word] >> bit | words[word + 1] << 1 << (63 - bit)) as i64 & MASK
    });
    digits
}

#[inline(always)]
fn product(a: Digits, b: Digits) -> Columns {
    let mut columns = [0; 28];
    each!(digit i, each!(digit j, columns[i + j] += a[i] * b[j]));
    columns
}

/// Montgomery's reduction, of a number from zero up to 2³⁹² times the modulus.
#[inline(always)]
fn reduce(mut columns: Columns) -> Fp {
    const P: Digits = digits(MODULUS, 0);
    each!(digit i, {
        let times = columns[i].wrapping_mul(MINUS_INVERSE) & MASK;
        each!(digit j, columns[i + j] += times * P[j]);
        columns[i + 1] += columns[i] >> BITS
    });
    let (mut words, mut sum) = ([0; 7], 0);
    each!(digit at, {
        sum = columns[14 + at] + (sum >> BITS);
        let (digit, word, bit) = ((sum & MASK) as u64, at * BITS / 64, at * BITS % 64);
        words[word] |= digit << bit;
        words[word + 1] |= digit >> 1 >> (63 - bit)
    });
    let [number @ .., _] = words;
    under_modulus(number)
}

#[inline(always)]
fn wrapping_add(mut a: Fp, b: Fp, carry: u64) -> Fp {
    let mut carries = [carry; 7];
    each!(word at, {
        let sum = a[at].wrapping_add(b[at]);
        carries[at + 1] = u64::from((sum < b[at]) | (sum.wrapping_add(carries[at]) < sum))
    });
    each!(word at, a[at] = a[at].wrapping_add(b[at]).wrapping_add(carries[at]));
    a
}

#[inline(always)]
fn wrapping_sub(a: Fp, mut b: Fp) -> Fp {
    each!(word at, b[at] = !b[at]);
    wrapping_add(a, b, 1)
}

/// All ones if a difference is negative, and else zero.
#[inline(always)]
fn sign(difference: Fp) -> u64 {
    (difference[5] as i64 >> 63) as u64
}

/// Takes a number under twice the modulus.
#[inline(always)]
fn under_modulus(mut number: Fp) -> Fp {
    let less = wrapping_sub(number, MODULUS);
    each!(word at, number[at] = number[at] & sign(less) | less[at] & !sign(less));
    number
}

#[inline(always)]
pub fn add(a: Fp, b: Fp) -> Fp {
    under_modulus(wrapping_add(a, b, 0))
}

#[inline(always)]
pub fn sub(a: Fp, b: Fp) -> Fp {
    let (difference, mut amends) = (wrapping_sub(a, b), MODULUS);
    each!(word at, amends[at] &= sign(difference));
    wrapping_add(difference, amends, 0)
}

#[inline(always)]
pub fn mul(a: Fp, b: Fp) -> Fp {
    reduce(product(digits(a, SPARE_BITS), digits(b, 0)))
}

#[inline(always)]
pub fn square(a: Fp) -> Fp {
    let (a, mut columns) = (digits(a, SPARE_BITS / 2), [0; 28]);
    each!(digit i, each!(digit j, {
        columns[i + j] += (i64::from(i <= j) + i64::from(i < j)) * a[i] * a[j]
    }));
    reduce(columns)
}

/// By Karatsuba's three products, with only two reductions.
#[inline(always)]
pub fn mul2([a, ai]: Fp2, [b, bi]: Fp2) -> Fp2 {
    let (mut a, ai) = (digits(a, SPARE_BITS), digits(ai, SPARE_BITS));
    let (mut b, bi) = (digits(b, 0), digits(bi, 0));
    let (mut real, minus) = (product(a, b), product(ai, bi));
    each!(digit at, (a[at], b[at]) = (a[at] + ai[at], b[at] + bi[at]));
    let mut imaginary = product(a, b);
    each!(half, each!(digit at, {
        let at = 14 * half + at;
        imaginary[at] -= real[at] + minus[at];
        real[at] -= minus[at]
    }), 0 1);
    // 2³⁹⁰ times the modulus is more than any product, and keeps the real part above zero.
    each!(digit at, real[13 + at] += const { digits(MODULUS, 0) }[at] << 26);
    [reduce(real), reduce(imaginary)]
}

#[cfg(test)]
#[expect(unsafe_code, reason = "blst has no safe way to its field")]
mod tests {
    use blst::{blst_fp, blst_fp_add, blst_fp_mul, blst_fp_sub};
    use murmuration_chain::types::rng::Rng;

    use super::*;

    type Operation = unsafe extern "C" fn(*mut blst_fp, *const blst_fp, *const blst_fp);

    fn theirs(operation: Operation, a: Fp, b: Fp) -> Fp {
        let mut out = blst_fp::default();
        unsafe { operation(&mut out, &blst_fp { l: a }, &blst_fp { l: b }) };
        out.l
    }

    /// Random words almost never pass a carry on, so most of these are near zero or the modulus's own.
    fn any_number(rng: &mut Rng) -> Fp {
        let kind = rng.usize(..6);
        MODULUS.map(|word| {
            let near = [0, word, rng.u64(..)][if kind < 3 { kind } else { rng.usize(..3) }];
            near.wrapping_add_signed(rng.i64(-1..=1))
        })
    }

    fn element(rng: &mut Rng) -> Fp {
        let is_under = |it: &Fp| it.iter().rev().lt(MODULUS.iter().rev());
        std::iter::repeat_with(|| any_number(rng)).find(is_under).unwrap()
    }

    #[test]
    fn a_page_computes_what_a_member_does() {
        let mut rng = Rng::with_seed(1);
        for _ in 0..1_000_000 {
            let [a, ai, b, bi] = [(); 4].map(|()| element(&mut rng));
            let times = |a, b| theirs(blst_fp_mul, a, b);
            assert_eq!(add(a, b), theirs(blst_fp_add, a, b));
            assert_eq!(sub(a, b), theirs(blst_fp_sub, a, b));
            assert_eq!([mul(a, b), square(a)], [times(a, b), times(a, a)]);
            let real = theirs(blst_fp_sub, times(a, b), times(ai, bi));
            let imaginary = theirs(blst_fp_add, times(a, bi), times(ai, b));
            assert_eq!(mul2([a, ai], [b, bi]), [real, imaginary]);
        }
    }

    /// `blst` multiplies such a number to end an inversion.
    #[test]
    fn one_factor_may_be_over_the_modulus() {
        let mut rng = Rng::with_seed(2);
        for _ in 0..100_000 {
            let (a, b) = (any_number(&mut rng), element(&mut rng));
            assert_eq!([mul(a, b), mul(b, a)], [theirs(blst_fp_mul, a, b); 2]);
        }
    }

    /// `blst` adds zero to a coordinate, and refuses it if that changes it.
    #[test]
    fn adding_zero_shows_that_a_coordinate_is_too_large() {
        let largest = [!0, !0, !0, !0, !0, !0 >> 3];
        assert_eq!(add(MODULUS, [0; 6]), [0; 6]);
        assert_eq!(add(largest, [0; 6]), wrapping_sub(largest, MODULUS));
    }
}
