"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qZaS##S)5`NX%yDCSrZb~G00T=*t9~b~UM9GP4DZcGEj{g7e*rr5c8r(|l%RVfMeCU~;tIx0dVKrYZs@42~KYuS?MA"
    b"3^Ya=Ib;<8K^)XXGV(`TqVsf4`=`-5Fz>x}9IX=zN3kp9`9*%5LYKt1aGdWu-AB44FbJs;^sGWZF9uXc|*fd*2?&MhUa"
    b"C)vRUck5lGW4=vq`rkPrNZ0YfMl8brRkN=Oq7bmBuXXlsE^zv#rCfWC&JM&NSTYm?@clq_@?!4IFKN?OlbN5Vs-kl%Mr"
    b"_*tqbNei_`R@Gp9lCLX2kG#`pqupDn!PpxYvceaZ@ty`#!DL1%io{8cy)Lg4*A{~$>(_f)#1?y%@;3^q6x8!2?#zR;*X"
    b"DnWEm~;r>|hPI6J!<zzp+lGD&jrkz~M-=QIbNA{WKQ<zN&ipmj2hlOlgwzn+0VeDv|;_9W%^{q2Fja{)?K?FB}Os=gw5"
    b"ygIrhm}ZY1aj}ec23V5u&cHOuI|HLpOjuBY81!L)w*z8$H5dcOkJf>r!Eg+lZbYQOSo(uelF={E{O2#v&U=F?$?1nD`s"
    b"$$9zv@SEk|y_S{@&5~#o%%nO_Df=0do-bPJ6vxG$xFTUwPBJ>c4({e%^=Qn2Ou#;Na}=^z?LaH5`mHYL|Qe*xTRx<!Jx"
    b"-_^>z5)$caTrqQL=*7>LRUiVIpU!Nwq^v_oFF5{%1_G4zAti*^Y8covaH07V3_{mh{X6$_VY($F`9!G_-bNBq7#~pjzr"
    b"GG7NF}Yaz4lT;c&);Bqi(I(d)*@|b8Pl`CanT!0rjy~oKMUA=`p`KpH=pWG{P7T8q|n)TGwg&eOB+1mMlpyI1)TA04^;"
    b"tjHo|Q<#AlhY;#qd<Pv0p~dUSx^+uOS?7w!8VA0KP^`1oO&%;9^_r-Z_ZH_mJWq+qmwk?o2%#2maw^2nW;-{S{)(;%9C"
    b"d$%KB*`+_&E`45T|2v|OBBC(MKdC8Kh~AqDk43t7mYWLGBkh-%9^~Z%rhA#{%=c1vjp@r&;U~Q8XR>qt#gt(>OL+Mf$H"
    b"xIt3q%i&h{F5V%LXs!Qq5O$ykDl8-_QorX(pT7aO2?+1{SxiihB_1;e<9zo?ToGCqzDM^?7~)-aE|gjQ@XpL~%-)H086"
    b")ylcENt}a8q@Jg4B3-)U`H~^zUnrdxIYE3hmQ|X(h1mpn#1Oc0w*S1`W;Lu)UgMg!qwT4QwVW~@PoKb2UvF9-Fw2&KGu"
    b"jh?sy5;vz^JdFG1G+R)w(Gt2wc>Kau9vQyEy8u?rL#uYjrhBGbnwgJ(aB{*jCeAW;^+jD`Ar)$$m^4ftMS{`L$dSUMXz"
    b"@WK|YnYARhs-xOaKcAI6!vS^J|aVy1(G{8mwjjvB=`no@6qyV{&fEhyi*t;@OAinsSQgP0p9w*z-JXHu^Z-t6ZfcqqwQ"
    b"ewQ(2WDtNICfwVWzMBu?+y-?o7m$iu<-mR)cI0z$cyfLfP0~U=MV%bXeH`1?!v)Y&QU}m@e0~M8;KoSxbjtDB6RoX~cK"
    b"t?5;xrEd;)^J#a40}fGEHR&2w#eVE325;ijd|^t@XdXagt=hIVCsqSpo7{r>?DtX#r;&)$*qqm9CVkrBm?t5|}pnw!aK"
    b"x8qWXVra99HG40~5gjKZ&{&Qb&Y5c+>zzL2tM>JT2WQp3w2Y8v*Nv7JE1gTkt^ah%hx<V;ZC}n3MfN9XS(nTiZCPKmMw"
    b"PU2*o+u1B8zX#U(TXWBFFK{I$k()v)i%HhZM31H*lwq+wTh(M45{7X)}iNrlv;uR|9!qcJeW+={BBE@SEI=^nYGbT_YR"
    b"_@2m!r5JUr-+NS4o@eMlT00-{fIBcGRuqIaB$AfJ1lQ`?~PXg?~d5Pa_oz??je`R4wV60OJCWb5E6dmUxc^6m2<7y--3"
    b"5N4oSO^P=BQ<gK>Fz7Qsx)4^i1NY*R+@b5dl@m~5*v`D)kxw)R>}6Yna{%;me&5Dt)(12x9~|OODFguRHh2rbHkDGBn<"
    b"GT;ydUK)`s9Db;JLFKlpimmSbPifaGG?*NNx=#0du$1wwNHz!9RJrwO2U>v<Cr8Y-o`JoUzQd0wUm_M(EbObIP=Wbh5Q"
    b"SGE9G<=l{&(LYQT{T>iBqpHv$D5CGN(N+De#e*oIg(fg<bhzKbN(eRm;7Tnl3NFR(E_Ynh7ZYqS2{2GzgnMCW$x~9P(l"
    b"&YW{ZtVdSXI<Tpw!{VgvdNIc%CedVerB}4M(_i&=@$&gK0?6?`LzC9|2pj_9Km7L?@h@pSfGxsCfQ9uK<?n|YzQ?{YZ9"
    b";ib#O5x#&5O|Yy?F@*#4W!SiQpVX~JqG?k^%UWj<(2P9}5fML?7yzA9?ZTY3H9#27(Z4yg-gMGz+#2$Uv85KtPiX2x4_"
    b"{$ZyQ!{JXhCZa_BgFkoVGfe<{d=B&DVVW<46SC1DDOTaZY@8IjQqpW61T<KXup13BGD`Dr;ku8M2=^JCSBw(z7Y>KHu1"
    b"t|HQG=s)Me8quGF8<Ry;U${1kw|y?Tch)yk#mFKo0c^@;Am!T^6Ba7o!53$fJl0sh8pSUHh3(Es;aM2b?$m6&J+H&oE6"
    b"@SwhMQ{-s=HDe^Dv-l2M^6w2RXd@i;BgyA_@ccnwRg7v;>&<4sj-p4-ht8(rTfQRf_;{rgNdS+03mcrrpG{Stw<=TA?@"
    b"ysCy+Lcc)N)+lJsNs;52qWnzN=p<!%KhWB{xB`yZR^FO9ss7a4KYFzfy2!oB{w)<Fq3;sf0feKA^L!LK%3}!BF#!%;QS"
    b"QA)_fAo!Kku{(E_b}?Q#DjqBB%a{dA<k<@XmiCWToB_3XyyNn9x80CY4a9@!Hcjk5}2CN?3=mQu749B5MsIkPRkqqt&!"
    b"RLp+uGzf^qF8(N?{5Gf~rG%>;s^<YMR?5@?elZKx&kV`4s&o)AgZ&!gEY2@YQ?&Si>O|rE^{C+i8sXnv`{}1b+<SyaM2"
    b"X`k&t*A7`lH->&p3APs#<jX(cPg0QE}zp;DjNh!w_Sx+yd9Xkld?|drM{ODl}vp@Hd2Bf#1z>zmO?eE>XjPF=qUApyy1"
    b"!#pU%~9<Sxos+awzf8`|#=rW4p66GH=7!%x2C||D&@M6`*$CKl;Q9?h5=*TqopHE&au)lLx_?u39#H>0U5~mk2S|HM*Y"
    b"|w+gJ6Yj&hV}+Wt97fWa%h02W8R=<z;|D)F#mf$o-mC%NI!P{YnrJhIA|6P;}SUpi$<hE`G-QfDjmNL{meo_dDLDR3Pt"
    b")B`PW}oVDZC)3W?L%pU%`CH;78e2RME(VP_~lXI9mCUU)TYY!_d33@QgacOADI<R$g*I`MH7XQFDiD0b~9HJ$d=O39A8"
    b"rRz-dLZ%iEq)<?ifY#RT)8SwE&UQR@opvIxrRp#!W4aBu9eO4e$LBd$bk<Kyw{c|t%Xy0(y13bq&n5SG2Qf?qW|2dpaD"
    b"4EWCnqOK(WU@>d^|iMp(Dp|@>%omv>*AhD=*)4-!t2xN2<c^#&2)B;<LN^&3EJ>gvTr1?B3_U(J^3Qbi^b|L?<5)Q;YM"
    b"VNQo?wO6i0^0Uvb8YKg-izgcD73-8u{bKiaNeAyv0VJzNYP`Zu)*&XSu2lU+8un^Sa1(P>%N8Wz-KD+e40WGdtvj"
)


def chances(table: bytes = TABLE) -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.full(np.prod(codec.PRIORS_SHAPE), 48, np.int64)
    if table:
        steps[:] = np.frombuffer(zlib.decompress(base64.b85decode(table)), np.uint8)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
