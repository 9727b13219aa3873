#include "proxy/tls/ja4.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::proxy {
namespace {

std::string codes(std::initializer_list<size_t> all) {
  std::string bytes;
  for (const size_t code : all) bytes += {static_cast<char>(code >> 8), static_cast<char>(code)};
  return bytes;
}

std::string sized(const std::string& bytes) {
  return codes({bytes.size()}) + bytes;
}

std::string hello_with(const std::string& ciphers, const std::string& extensions) {
  return codes({0x0100, 0, 0x0303}) + std::string(32, 'r') + '\0' + sized(ciphers) + codes({0x0100}) +
         sized(extensions);
}

std::string chrome_hello(size_t grease) {
  std::string extensions;
  for (const size_t type : {0x1b, 0, 0x33, 0x4469, 0x17, 0x2d, 5, 0x23, 0x12, 0xff01, 0xb, 0xa, 0x15})
    extensions += codes({type, 0});
  extensions += codes({grease, 0});
  extensions += codes({0x10}) + sized(sized("\2h2\10http/1.1"));
  extensions += codes({0x2b}) + sized("\6" + codes({grease, 0x0304, 0x0303}));
  extensions += codes({0xd}) + sized(sized(codes({0x403, 0x804, 0x401, 0x503, 0x805, 0x501, 0x806, 0x601})));
  return hello_with(codes({grease, 0x1301, 0x1302, 0x1303, 0xc02b, 0xc02f, 0xc02c, 0xc030, 0xcca9, 0xcca8,
                           0xc013, 0xc014, 0x9c, 0x9d, 0x2f, 0x35}),
                    extensions);
}

TEST(Ja4, OfChromeIsTheWellKnownOneWhateverItsGrease) {
  for (const size_t grease : {0x0a0a, 0xfafa})
    EXPECT_EQ(Ja4(chrome_hello(grease)).text(), "t13d1516h2_8daaf6152771_e5627efa2ab1");
}

TEST(Ja4, HasZerosForWhatAHelloLacks) {
  EXPECT_EQ(Ja4(hello_with("", "")).text(), "t12i000000_000000000000_000000000000");
  EXPECT_EQ(Ja4().text(), "");
}

TEST(Ja4, OfACutOrDamagedHelloIsStillPlainText) {
  Random random(1);
  for (int round = 0; round < 5000; ++round) {
    std::string hello = chrome_hello(0x0a0a);
    for (int change = 0; change < 3; ++change)
      hello[random.below(hello.size())] = static_cast<char>(random());
    const Ja4 fingerprint(hello.substr(0, random.below(2 * hello.size())));
    ASSERT_EQ(fingerprint.text().size(), 36);
    for (const unsigned char c : fingerprint.text()) ASSERT_TRUE(std::isalnum(c) != 0 || c == '_');
  }
}

}  // namespace
}  // namespace seawall::proxy
