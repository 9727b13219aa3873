#include "proxy/h2/header_table.hpp"

#include "base/bytes.hpp"
#include "proxy/h2/session.hpp"
#include "tests/proxy/http2_fixture.hpp"

namespace seawall::test {
namespace {

using namespace std::string_literals;
using proxy::Field;
using proxy::HeaderTable;

constexpr int kWhole = NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM;

/// The frames, or the error's name.
std::string spelt_out(HeaderTable& table, const std::string& frames) {
  std::string out;
  const nghttp2_error_code error = table.spell_out(proxy::first_frames(frames).value(), out);
  return error == NGHTTP2_NO_ERROR ? out : nghttp2_http2_strerror(error);
}

/// Uses its table, whatever the server has asked for.
class Encoder {
 public:
  Encoder() {
    nghttp2_hd_deflater* made = nullptr;
    nghttp2_hd_deflate_new(&made, NGHTTP2_DEFAULT_HEADER_TABLE_SIZE);
    deflater_.reset(made);
  }

  std::string frame(std::int32_t stream, const std::vector<Field>& fields, int flags = kWhole) {
    std::vector<nghttp2_nv> list;
    proxy::add_h2_fields(list, fields);
    std::array<std::uint8_t, 16384> block{};
    const size_t size =
        nghttp2_hd_deflate_hd(deflater_.get(), block.data(), block.size(), list.data(), list.size());
    return h2_frame(NGHTTP2_HEADERS, flags, stream, as_text({block.data(), size}));
  }

 private:
  std::unique_ptr<nghttp2_hd_deflater, decltype(&nghttp2_hd_deflate_del)> deflater_{nullptr,
                                                                                    nghttp2_hd_deflate_del};
};

TEST(HeaderTables, SurviveBeingPackedWhileEntriesComeAndGo) {
  Encoder encoder;
  HeaderTable table;
  for (int n = 0; n < 500; ++n) {
    const std::vector<Field> fields{
        {"x-shop", "7"}, {"x-a", std::string(n % 7 * 60, 'a')}, {"x-n", std::to_string(n)}};
    ASSERT_EQ(spelt_out(table, encoder.frame(1, fields)), h2_fields(1, fields, true));
    if (n % 3 == 0) table = HeaderTable(table.pack());
  }
}

TEST(HeaderTables, PaddingGoesAndPriorityStays) {
  HeaderTable table;
  const std::string priority = h2_number(3) + "w";
  const std::string frames = h2_frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_PADDED | NGHTTP2_FLAG_PRIORITY, 5,
                                      "\2" + priority + "\x82\0\0"s) +
                             h2_frame(NGHTTP2_CONTINUATION, NGHTTP2_FLAG_END_HEADERS, 5, "\x84");
  EXPECT_EQ(spelt_out(table, frames),
            h2_frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_PRIORITY | NGHTTP2_FLAG_END_HEADERS, 5,
                     priority + h2_block({{":method", "GET"}, {":path", "/"}})));
}

TEST(HeaderTables, NoHeadPassesBehindABrokenOne) {
  for (const auto& [frames, error] :
       {std::pair(h2_frame(NGHTTP2_HEADERS, kWhole, 1, "\xbe"), "COMPRESSION_ERROR"),
        {h2_frame(NGHTTP2_HEADERS, kWhole | NGHTTP2_FLAG_PADDED, 1, "\2\x82"), "PROTOCOL_ERROR"},
        {h2_frame(NGHTTP2_HEADERS, kWhole | NGHTTP2_FLAG_PRIORITY, 1, "\x82"), "FRAME_SIZE_ERROR"},
        {h2_frame(NGHTTP2_HEADERS, 0, 1) + h2_frame(NGHTTP2_CONTINUATION, kWhole, 3), "PROTOCOL_ERROR"},
        {h2_frame(NGHTTP2_HEADERS, 0, 1) + h2_data(1, "\x82", true), "PROTOCOL_ERROR"}}) {
    HeaderTable table;
    EXPECT_EQ(spelt_out(table, frames), error);
    EXPECT_EQ(spelt_out(table, h2_head(5, "GET", "/", true)), error);
  }
}

class Http2Tables : public Http2Fixture {
 protected:
  static std::vector<Field> post(std::string path) {
    return {
        {":method", "POST"}, {":scheme", "https"}, {":authority", "pay.example"}, {":path", std::move(path)}};
  }
};

TEST_F(Http2Tables, AHeldRequestKeepsItsFieldsThoughLaterTrailersChangeTheTable) {
  H2Peer client(rig.connect());
  Encoder encoder;
  client.send(encoder.frame(1, post("/open"), NGHTTP2_FLAG_END_HEADERS));
  ASSERT_TRUE(client.sync());
  rig.with_server([](proxy::Server& server) { server.set_holding(true); });
  client.send(encoder.frame(3, post("/new")));
  client.send(encoder.frame(1, {{"x-sum", "1"}}));
  EXPECT_EQ(client.await_response(1).body, "/open");
  rig.with_server([](proxy::Server& server) { server.set_holding(false); });
  EXPECT_EQ(client.await_response(3).body, "/new");
}

TEST_F(Http2Tables, ABrokenHeadEndsTheConnectionWithItsReason) {
  H2Peer client(rig.connect());
  client.send(h2_frame(NGHTTP2_HEADERS, kWhole, 1, "\xbe") + get(3));
  ASSERT_TRUE(client.await([&] { return !client.goaways.empty(); }));
  EXPECT_EQ(client.goaways[0].error, NGHTTP2_COMPRESSION_ERROR);
  EXPECT_THAT(rig.queries(), testing::IsEmpty());
}

}  // namespace
}  // namespace seawall::test
