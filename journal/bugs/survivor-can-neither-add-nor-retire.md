# The survivor of three could neither add nor retire

Found by an independent model that tried to break the new `retire` and `discard`. With a copied folder, `add` asked for
a retirement and `retire` for an addition. [The new refusal](restored-folder-reuses-an-id.md) had no way out, so it
no longer applies where no craft can be retired. `test_a_copied_folder_replaces_two_sunk_craft_of_three` in
`tests/admin/test_restoring.py` shows it.
