// Rust asks Windows for random bytes through ProcessPrng, which Wine 8 lacks. This stand-in goes
// into the tests' Wine prefix, and never ships.

#include <windows.h>

#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE bytes, SIZE_T length) {
  return RtlGenRandom(bytes, (ULONG)length);
}
