#include "io/expiry.h"

#include <gmock/gmock.h>

#include "io/certificate.h"
#include "io/event_loop.h"
#include "io/replace_file.h"
#include "io/scratch_folder_test.h"
#include "io/tls_transport.h"

namespace sojourn::io {
namespace {

using std::chrono::days;
using testing::HasSubstr;

class ExpiryTest : public testing::Test {
 protected:
  Expiry expiry_after(days lifetime, days age) {
    or_throw(create_secrets(scratch.path));
    or_throw(issue_certificate(scratch.path, probe, {}, lifetime));
    const Credentials files = credentials_of(scratch.path, probe);
    return expiry_of({{files.certificate, or_throw(read_certificate(files.certificate))},
                      {files.authority, or_throw(read_certificate(files.authority))}},
                     loop.wall_now() + age);
  }

  /// What a watch says once `change` has been made to the files that it started with.
  Expiry watched(const Task& change) {
    Expiry seen;
    const ExpiryWatch watch(
        loop, {credentials_of(scratch.path, probe)}, [&](const Expiry& expiry) { seen = expiry; },
        [&](const auto& done) {
          change();
          done({});
        });
    return seen;
  }

  ScratchFolder scratch;
  EventLoop loop{1};
  Identity probe{Role::probe, "p1"};
};

TEST_F(ExpiryTest, WarnsInTheLastThirtyDays) {
  const Expiry fresh = expiry_after(days(730), days(699));
  EXPECT_NEAR(fresh.at, (loop.wall_now() + days(730)) / 1s, 60);
  EXPECT_EQ(fresh.warning, std::nullopt);
  EXPECT_THAT(expiry_after(days(730), days(701)).warning.value_or(""), HasSubstr("p1.pem expires at"));
  EXPECT_THAT(expiry_after(days(730), days(731)).warning.value_or(""), HasSubstr("p1.pem expired at"));
}

TEST_F(ExpiryTest, AShortLifeIsNotWarnedOfFromItsStart) {
  EXPECT_EQ(expiry_after(days(9), days(4)).warning, std::nullopt);
  EXPECT_NE(expiry_after(days(9), days(6)).warning, std::nullopt);
}

TEST_F(ExpiryTest, TheAuthorityCountsToo) {
  EXPECT_THAT(expiry_after(days(9000), days(7290)).warning.value_or(""), HasSubstr("ca.pem expires"));
  EXPECT_NEAR(watched([] {}).at, (loop.wall_now() + days(7300)) / 1s, 60);
}

TEST_F(ExpiryTest, TheWarningStaysUntilARenewalIsInUse) {
  expiry_after(days(1), days(0));
  const auto transport = or_throw(open_tls_transport(loop, scratch.path, probe));
  const std::filesystem::path key = credentials_of(scratch.path, probe).key;
  const std::string sound = to_pem(or_throw(read_key(key)));
  const auto renew_badly = [&] {
    expiry_after(days(730), days(0));
    or_throw(replace_file(key, "cut short"));
  };
  EXPECT_THAT(watched(renew_badly).warning.value_or(""), HasSubstr("p1.pem expires at"));
  or_throw(replace_file(key, sound));
  EXPECT_EQ(watched([] {}).warning, std::nullopt);
}

}  // namespace
}  // namespace sojourn::io
