#include "ledger/keys/footprint.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

TEST(Footprints, OnlyLongVariedKeysLookRandom) {
  for (const char* key : {"3f2b8c1e-9d4a-4e67-b5c0-7a1d2e8f6b39", "pay_3F2B8C1E9D4A4E67B5C07A1D2E8F6B39",
                          "refund3f2b8c1e-9d4a-4e67-b5c0-7a1d2e8f6b39capture"})
    EXPECT_TRUE(looks_random(key)) << key;
  for (const char* key :
       {"order-1001", "00000000-0000-4000-a000-000000000017", "20270109123456789000000000000042", "\xff",
        "3f2b8c1e-9d4a-5e67-b5c0-7a1d2e8f6b39", "3f2b8c1e9d4a4e67b5c07a1d2e8f6b3901234567"})
    EXPECT_FALSE(looks_random(key)) << key;
}

}  // namespace
}  // namespace seawall::ledger
